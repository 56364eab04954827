package carpool.metadata.catalog;

import static carpool.metadata.Samples.SCHEMA;
import static carpool.metadata.Samples.completed;
import static carpool.metadata.Samples.job;
import static carpool.metadata.Samples.night;
import static carpool.metadata.Samples.segment;
import static carpool.metadata.jobs.JobRecord.State.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.BlobReferences;
import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.FencingToken;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.journal.Attempt;
import carpool.metadata.journal.Journal;
import carpool.metadata.journal.SimulatedNights;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableSnapshotsTest extends OneKeeper {
  private final Job query = job("query", 10);
  private Catalog catalog;
  private Journal journal;

  @BeforeEach
  void loadATableOfTwoSegments() {
    catalog = keepers.connect().catalog();
    journal = pool.journal();
    catalog.commit(table("t", "a", "b"));
  }

  @Test
  void eachNightReadsTheTablesAsTheyWereAtItsSubmission() {
    catalog.commit(table("old", "o"));
    journal.submit(night("one", query));
    catalog.changeSegments("t", all -> all.subList(1, 2));
    catalog.rename("old", "new");
    journal.submit(night("two", job("second", 10)));
    catalog.append("t", SCHEMA, segment("c", 2));
    journal.submit(night("three", job("third", 10)));
    catalog.commit(table("t", "d"));
    catalog.drop("new");

    assertThat(seenBy("query")).isEqualTo("old=o t=ab");
    assertThat(seenBy("second")).isEqualTo("new=o t=b");
    assertThat(seenBy("third")).isEqualTo("new=o t=bc");
    assertThat(describe(catalog.tables())).isEqualTo("t=d");
  }

  @Test
  void droppedChunksAreKeptAndMovedUntilTheLastJobOfTheNightHasEnded() {
    Job other = job("other", 10);
    journal.submit(night("one", query, other));
    catalog.drop("t");
    BlobReferences holdings = keepers.connect().holdings();
    assertThat(holdings.inventoryOf(0).files()).isEqualTo(table("t", "a", "b").chunks());

    assertThat(holdings.replaceHolders(file -> List.of(1, 2))).isEqualTo(4);
    complete(query);
    pool.snapshots().releaseUnused(Long.MAX_VALUE);
    assertThat(tablesFor("query").get(0).chunks())
        .hasSize(4)
        .allMatch(chunk -> chunk.holders().equals(List.of(1, 2)));

    journal.cancel(List.of("other"));
    pool.snapshots().releaseUnused(Long.MAX_VALUE);
    assertThat(holdings.inventoryOf(0).files()).isEmpty();
    assertThat(holdings.all()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"no room", "too old", "a drop", "a new run"})
  void rowsThatACompleteProgramReadAndReplacedStayForItsReferenceUntil(String end) {
    Job prune = program("prune");
    journal.submit(night("one", prune));
    Attempt attempt = takeAllJobs();
    catalog.under(beginTry(attempt, "prune")).commit(table("t", "c", "d"));
    var read = new Decisions(1, "", Map.of("t", List.of("a")));
    attempt.update(
        "prune",
        prune,
        it ->
            completed(it, new Output("f", List.of()))
                .withDecisions(read)
                .withStartedAtMillis(end.equals("too old") ? 1 : System.currentTimeMillis()));
    pool.snapshots().releaseUnused(Long.MAX_VALUE);
    if (!end.equals("too old")) {
      catalog.append("t", SCHEMA, segment("e", 1));
      pool.snapshots().releaseUnused(Long.MAX_VALUE);
      assertThat(describe(pool.holdings().tables())).isEqualTo("t=cde t=a");
      assertThat(seenBy("prune")).isEqualTo("t=cde");
    }

    if (end.equals("a drop")) {
      catalog.changeSegments("t", all -> all.subList(1, 3));
    } else if (end.equals("a new run")) {
      journal.submit(night("two", prune));
    }
    pool.snapshots().releaseUnused(end.equals("no room") ? 1 : Long.MAX_VALUE);

    assertThat(pool.snapshots().all()).isEmpty();
  }

  @Test
  void nothingIsKeptForANightThatHasEndedNorForANotebook() {
    journal.submit(night("one", query));
    complete(query);
    journal.submit(night("two", program("connect", ApplicationSpec.Form.CONNECT)));
    catalog.drop("t");

    assertThat(pool.holdings().all()).isEmpty();
    assertThat(seenBy("connect")).isEmpty();
  }

  @Test
  void aProgramsWritesAreSeenByItselfAndByTheJobsThatNeedItAndByNoOthers() {
    Job child = job("child", 10).withNeeds(Map.of("p", "writer"));
    Job grandchild = job("grandchild", 10).withNeeds(Map.of("c", "child"));
    catalog.commit(table("gone", "g"));
    journal.submit(night("one", program("writer"), program("sibling"), child, grandchild, query));
    Attempt attempt = takeAllJobs();
    Catalog writer = catalog.under(beginTry(attempt, "writer"));

    catalog.changeSegments("t", all -> all.subList(0, 1));
    catalog.under(beginTry(attempt, "sibling")).append("t", SCHEMA, segment("s", 1));
    writer.append("t", SCHEMA, segment("w", 1));
    writer.commit(table("made", "m"));
    writer.append("made", SCHEMA, segment("n", 1));
    catalog.drop("made");
    catalog.drop("gone");
    writer.drop("gone");

    assertThat(List.of("writer", "child", "grandchild"))
        .map(this::seenBy)
        .containsOnly("made=mn t=abw");
    assertThat(seenBy("sibling")).isEqualTo("gone=g t=abs");
    assertThat(seenBy("query")).isEqualTo("gone=g t=ab");
    assertThat(describe(catalog.tables())).isEqualTo("t=asw");
  }

  @Test
  void aPartitionThatIsDroppedAndThenOverwrittenIsNotSeenTwice() {
    journal.submit(night("one", program("writer")));
    Catalog writer = catalog.under(beginTry(takeAllJobs(), "writer"));
    catalog.changeSegments("t", all -> all.subList(0, 1));
    overwrite(writer, table("t", "B"), Set.of(), Set.of("b"));

    assertThat(seenBy("writer")).isEqualTo("t=aB");
  }

  @Test
  void aProgramCannotRemoveRowsThatWereAddedAfterItsNightWasSubmitted() {
    catalog.commit(table("db.u", "a"));
    journal.submit(night("one", program("writer"), program("sibling")));
    Attempt attempt = takeAllJobs();
    Catalog writer = catalog.under(beginTry(attempt, "writer"));
    catalog.append("t", SCHEMA, segment("c", 1));
    catalog.under(beginTry(attempt, "sibling")).append("db.u", SCHEMA, segment("s", 1));
    catalog.commit(table("later", "l"));
    writer.append("later", SCHEMA, segment("w", 1));

    assertWouldLoseRows(() -> writer.commit(table("t", "w")));
    assertWouldLoseRows(() -> writer.commit(table("t")));
    assertWouldLoseRows(() -> overwrite(writer, table("t", "C"), Set.of("c"), Set.of()));
    assertWouldLoseRows(() -> writer.drop("t"));
    assertWouldLoseRows(() -> writer.rename("t", "old"));
    assertWouldLoseRows(() -> writer.dropDatabase("db", true));
    assertWouldLoseRows(() -> writer.drop("later"));
    assertThat(describe(catalog.tables())).isEqualTo("db.u=as later=lw t=abc");
  }

  @Test
  void aProgramMayReplaceWhatItsEarlierTryAndTheJobsThatItNeedsWrote() {
    Job second = program("second").withNeeds(Map.of("f", "first"));
    journal.submit(night("one", program("first"), second));
    Attempt attempt = takeAllJobs();
    Catalog first = catalog.under(beginTry(attempt, "first"));
    first.append("t", SCHEMA, segment("c", 1));
    first.append("made", SCHEMA, segment("m", 1));
    Catalog earlierTry = catalog.under(beginTry(attempt, "second"));
    earlierTry.commit(table("t", "d"));
    earlierTry.rename("made", "moved");

    Catalog laterTry = catalog.under(beginTry(journal.takeOver(0), "second"));
    laterTry.commit(table("t", "e"));
    laterTry.drop("moved");
    assertThat(describe(catalog.tables())).isEqualTo("t=e");
  }

  @Test
  void anOverwriteOfAPartitionBringsInNeitherADropNorAnAppendOfOthers() {
    Job child = job("child", 10).withNeeds(Map.of("w", "writer"));
    journal.submit(night("one", program("writer"), child));
    Catalog writer = catalog.under(beginTry(takeAllJobs(), "writer"));
    catalog.changeSegments("t", all -> all.subList(1, 2));
    catalog.append("t", SCHEMA, segment("c", 1));
    overwrite(writer, table("t", "x"), Set.of("b"), Set.of());
    overwrite(writer, table("t", "B"), Set.of("x"), Set.of());

    assertThat(List.of("writer", "child")).map(this::seenBy).containsOnly("t=aB");
    assertThat(describe(catalog.tables())).isEqualTo("t=cB");
    assertThat(describe(pool.holdings().tables())).doesNotContain("x");
    assertWouldLoseRows(() -> writer.commit(table("t", "w")));
  }

  @Test
  void aRenamedTableKeepsTheRowsThatTheNightReads() {
    journal.submit(night("one", program("writer")));
    catalog.changeSegments("t", all -> all.subList(1, 2));
    catalog.under(beginTry(takeAllJobs(), "writer")).rename("t", "u");

    assertThat(seenBy("writer")).isEqualTo("u=ab");
    assertThat(describe(catalog.tables())).isEqualTo("u=b");
    assertThat(journal.job("writer").orElseThrow().program().writes().describe().strip())
        .isEqualTo("confirmed: rename table t to u");
  }

  @Test
  void aNotebookReplacesTheLatestTableUnlessRowsAreAddedWhileItWrites() {
    journal.submit(night("one", program("connect", ApplicationSpec.Form.CONNECT), query));
    Catalog notebook = catalog.under(beginTry(takeAllJobs(), "connect"));
    var early = new Overwrite(catalog.table("t"), false);
    catalog.append("t", SCHEMA, segment("c", 1));
    try (Lease lease = notebook.lease()) {
      assertWouldLoseRows(() -> notebook.commit(table("t", "n"), early, lease));
      notebook.commit(table("t", "n"), new Overwrite(catalog.table("t"), false), lease);
    }

    assertThat(describe(catalog.tables())).isEqualTo("t=n");
  }

  @Test
  void aProgramSeesATableThatWasCreatedSinceSoThatItDoesNotCreateItAgain() {
    journal.submit(night("one", program("program"), query));
    catalog.commit(table("later", "l"));

    assertThat(seenBy("program")).isEqualTo("later=l t=ab");
    assertThat(seenBy("query")).isEqualTo("t=ab");
  }

  @Test
  void aRerunGivesItsOwnTablesToEveryJobButAProgramThatHasStarted() {
    List<Job> jobs = List.of(program("started"), program("waiting"), query);
    journal.submit(night("one", jobs));
    takeAllJobs()
        .update("started", jobs.get(0), it -> it.withState(RUNNING).withStartedAtMillis(1));
    catalog.commit(table("t", "c"));
    journal.submit(night("two", jobs));
    catalog.drop("t");
    pool.snapshots().releaseUnused(Long.MAX_VALUE);

    assertThat(seenBy("started")).isEqualTo("t=ab");
    assertThat(seenBy("waiting")).isEqualTo("t=c");
    assertThat(seenBy("query")).isEqualTo("t=c");
  }

  @Test
  void afterARerunAProgramCannotRemoveRowsThatAProgramWhichItNeedsDidNotSee() {
    Job reader = program("reader");
    List<Job> jobs = List.of(reader, program("writer").withNeeds(Map.of("r", "reader")));
    journal.submit(night("one", jobs));
    takeAllJobs().update("reader", reader, it -> it.withState(RUNNING).withStartedAtMillis(1));
    catalog.append("t", SCHEMA, segment("c", 1));
    journal.submit(night("two", jobs));
    complete(reader);
    pool.snapshots().releaseUnused(Long.MAX_VALUE);
    Catalog writer = catalog.under(beginTry(journal.takeOver(0), "writer"));

    assertThat(seenBy("writer")).isEqualTo("t=abc");
    assertWouldLoseRows(() -> writer.commit(table("t", "w")));
  }

  @Test
  void aRunningProgramNeitherSeesNorRemovesWhatALaterRunOfItsNeedHasAppended() {
    Job ingest = program("ingest");
    List<Job> jobs = List.of(ingest, program("compact").withNeeds(Map.of("i", "ingest")));
    var restartable = new RestartOptions(Set.of("ingest"), false);
    journal.submit(night("one", jobs), null, false, restartable);
    catalog.under(beginTry(takeAllJobs(), "ingest")).append("t", SCHEMA, segment("c", 1));
    complete(ingest);
    beginTry(journal.takeOver(0), "compact");

    // A retry keeps `ingest`. The snapshots must protect the program even if it did run again.
    journal.submit(night("two", jobs), null, false, restartable);
    assertThat(journal.job("ingest").orElseThrow().state()).isEqualTo(JobRecord.State.COMPLETE);
    var store = new JobStore(pool.documents());
    // A complete job can be queued only together with a change of its night.
    for (String night : List.of("one", "two")) {
      pool.documents()
          .transact(
              null,
              transaction -> {
                store.put(transaction, store.read("ingest"), JobRecord.queued(ingest, night));
                return null;
              });
    }
    Attempt attempt = takeAllJobs();
    catalog.under(beginTry(attempt, "ingest")).append("t", SCHEMA, segment("d", 1));
    pool.snapshots().releaseUnused(Long.MAX_VALUE);

    assertThat(seenBy("compact")).isEqualTo("t=abc");
    assertWouldLoseRows(() -> catalog.under(beginTry(attempt, "compact")).commit(table("t", "w")));
  }

  @Test
  void aRetryCannotRemoveRowsThatCameAfterItsKeptProgramReadTheTable() {
    Catalog store = retryAfter(() -> catalog.append("t", SCHEMA, segment("c", 1)));

    assertThatThrownBy(() -> store.commit(table("t", "w"))).hasMessageContaining("would lose them");
    store.append("t", SCHEMA, segment("d", 1));
  }

  @Test
  void aRetryCannotBringBackRowsThatWereDroppedAfterItsKeptProgramReadThem() {
    Catalog store = retryAfter(() -> catalog.changeSegments("t", all -> all.subList(0, 1)));

    assertThatThrownBy(() -> store.commit(table("t", "w"))).hasMessageContaining("bring them back");
  }

  @Test
  void aRetryMayOverwriteATableThatIsAsItsKeptProgramReadIt() {
    retryAfter(() -> {}).commit(table("t", "w"));

    assertThat(seenBy("store")).isEqualTo("t=w");
  }

  /** `clean` reads `t` and completes, and `store` starts only in the retry. Gives its catalog. */
  private Catalog retryAfter(Runnable change) {
    Job clean = program("clean");
    Job store = program("store").withNeeds(Map.of("c", "clean"));
    var nights = new SimulatedNights(pool);
    nights.run("monday").submit(clean, store);
    var read = new Decisions(1, "", Map.of("t", List.of("a", "b")));
    nights.update(clean, now -> now.withDecisions(read));
    nights.complete(clean);
    nights.fail(store);
    change.run();
    pool.snapshots().releaseUnused(Long.MAX_VALUE);
    nights.run("monday").submit(clean, store);
    return catalog.under(beginTry(takeAllJobs(), "store"));
  }

  @Test
  void aProgramCannotReplaceATableThatHasLostRowsWhichItsNightReads() {
    journal.submit(night("one", program("writer")));
    Catalog writer = catalog.under(beginTry(takeAllJobs(), "writer"));
    catalog.changeSegments("t", all -> all.subList(0, 1));

    assertThatThrownBy(() -> writer.commit(table("t", "w")))
        .hasMessageContaining("bring them back");
  }

  @Test
  void aProgramCannotMakeRoomForACopyOfATableThatHasLostRows() {
    journal.submit(night("one", program("writer")));
    Catalog writer = catalog.under(beginTry(takeAllJobs(), "writer"));
    catalog.changeSegments("t", all -> all.subList(0, 1));

    assertWouldBringRowsBack(() -> writer.commit(table("t")));
    assertWouldBringRowsBack(() -> writer.drop("t"));
    writer.commit(table("copy", "c"));
    assertWouldBringRowsBack(() -> writer.rename("t", "old"));
    assertThat(describe(catalog.tables())).isEqualTo("copy=c t=a");
  }

  @Test
  void noCopyTakesThePlaceOfATableThatHadLostRowsWhenAProgramRenamedOrDroppedIt() {
    Job second = program("second").withNeeds(Map.of("f", "first"));
    catalog.commit(table("gone", "g"));
    catalog.commit(table("whole", "h"));
    journal.submit(night("one", program("first"), second));
    Attempt attempt = takeAllJobs();
    Catalog first = catalog.under(beginTry(attempt, "first"));
    Catalog writer = catalog.under(beginTry(attempt, "second"));
    catalog.changeSegments("t", all -> all.subList(0, 1));
    catalog.drop("gone");
    first.rename("t", "old");
    writer.commit(table("copy", "c"));
    writer.drop("gone");
    writer.drop("whole");

    assertWouldBringRowsBack(() -> writer.rename("copy", "t"));
    assertWouldBringRowsBack(() -> writer.append("gone", SCHEMA, segment("w", 1)));
    writer.rename("copy", "whole");
    assertThat(describe(catalog.tables())).isEqualTo("old=a whole=c");
  }

  @Test
  void aProgramLearnsOfTheDroppedRowsThatAProgramWhichItNeedsStillRead() {
    Job reader = program("reader");
    List<Job> jobs = List.of(reader, program("writer").withNeeds(Map.of("r", "reader")));
    journal.submit(night("one", jobs));
    takeAllJobs().update("reader", reader, it -> it.withState(RUNNING).withStartedAtMillis(1));
    catalog.changeSegments("t", all -> all.subList(0, 1));
    journal.submit(night("two", jobs));
    complete(reader);
    pool.snapshots().releaseUnused(Long.MAX_VALUE);
    JobRecord writer = journal.job("writer").orElseThrow();

    assertThat(seenBy("writer")).isEqualTo("t=a");
    assertThat(describe(pool.snapshots().earlierVersionsBehind(writer, "t"))).isEqualTo("t=ab");
  }

  @Test
  void aProgramsOutputDoesNotHideTheTableThatItWasSavedTo() {
    Job reader = job("reader", 10).withNeeds(Map.of("t", "t", "fresh", "t"));
    journal.submit(night("one", program("t"), reader));
    Attempt attempt = takeAllJobs();
    catalog.under(beginTry(attempt, "t")).append("t", SCHEMA, segment("c", 1));
    var output = new Output("f", Samples.files("c", 1), SCHEMA, Map.of());
    attempt.update("t", program("t"), it -> completed(it, output));

    assertThat(describe(journal.inputs().tablesOf(reader, tablesFor("reader"))))
        .isEqualTo("fresh=" + output.idOfParts() + " t=abc");
  }

  @Test
  void aNightThatIsSubmittedAmongAppendsKeepsOneVersionOfTheTable() {
    Runnable appends =
        () -> {
          for (int i = 0; i < 60; i++) {
            catalog.append("t", SCHEMA, segment("s" + i, 1));
          }
        };
    var appending = CompletableFuture.runAsync(appends);
    List<String> seenAtFirst = new ArrayList<>();
    for (int i = 0; i < 15; i++) {
      journal.submit(night("night" + i, job("j" + i, 10)));
      seenAtFirst.add(seenBy("j" + i));
    }
    appending.join();

    for (int i = 0; i < seenAtFirst.size(); i++) {
      assertThat(seenBy("j" + i)).isEqualTo(seenAtFirst.get(i));
    }
  }

  private static void overwrite(
      Catalog writer, Table rows, Set<String> stored, Set<String> dropped) {
    try (Lease lease = writer.lease()) {
      writer.append(rows, new ReplacedSegments(stored, dropped), lease);
    }
  }

  private static void assertWouldLoseRows(ThrowingCallable change) {
    assertThatThrownBy(change)
        .isInstanceOf(UserError.class)
        .hasMessageContaining("would lose them");
  }

  private static void assertWouldBringRowsBack(ThrowingCallable change) {
    assertThatThrownBy(change)
        .isInstanceOf(UserError.class)
        .hasMessageContaining("bring them back");
  }

  private FencingToken beginTry(Attempt attempt, String name) {
    Job job = journal.job(name).orElseThrow().job();
    attempt.update(name, job, now -> now.withProgram(now.program().beginTry("try", null)));
    return attempt.mandate(name, "try");
  }

  private Attempt takeAllJobs() {
    var posting = new JobAssignment(0, 1, 0, List.of());
    journal.post(journal.jobs().stream().collect(Collectors.toMap(job -> job, job -> posting)));
    return journal.takeOver(0);
  }

  private void complete(Job job) {
    journal.takeOver(0).update(job.name(), job, it -> completed(it, new Output("f", List.of())));
  }

  private List<Table> tablesFor(String job) {
    return pool.snapshots().read().tablesFor(journal.job(job).orElseThrow());
  }

  private String seenBy(String job) {
    return describe(tablesFor(job));
  }

  private static String describe(List<Table> tables) {
    return tables.stream()
        .map(
            it ->
                it.name() + "=" + String.join("", it.segments().stream().map(Segment::id).toList()))
        .collect(Collectors.joining(" "));
  }

  private static Table table(String name, String... segments) {
    return new Table(name, SCHEMA, Stream.of(segments).map(id -> segment(id, 2)).toList());
  }

  private static Job program(String name) {
    return program(name, ApplicationSpec.Form.PYTHON);
  }

  private static Job program(String name, ApplicationSpec.Form form) {
    return new ApplicationSpec(form, "", List.of(), "python3", "/").toJob(name, Map.of());
  }
}
