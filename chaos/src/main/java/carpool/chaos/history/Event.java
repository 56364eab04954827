package carpool.chaos.history;

import carpool.link.Digest;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.metrics.FaultCost;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;

/** A line of the history. Times are the wall clock's, as in the nodes' logs. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Scope.class),
  @JsonSubTypes.Type(Event.Outlasted.class),
  @JsonSubTypes.Type(Event.Call.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.Reference.class),
  @JsonSubTypes.Type(Event.Fetched.class),
  @JsonSubTypes.Type(Event.Loaded.class),
  @JsonSubTypes.Type(Event.Listed.class),
  @JsonSubTypes.Type(Event.Measured.class),
  @JsonSubTypes.Type(Event.Resumed.class),
  @JsonSubTypes.Type(Event.Answered.class),
  @JsonSubTypes.Type(Event.Ran.class),
  @JsonSubTypes.Type(Event.Rerun.class),
  @JsonSubTypes.Type(Event.Recovered.class),
  @JsonSubTypes.Type(Event.Saved.class),
  @JsonSubTypes.Type(Event.Visited.class),
  @JsonSubTypes.Type(Event.Cancelled.class),
  @JsonSubTypes.Type(Event.Retried.class),
  @JsonSubTypes.Type(Event.Struck.class),
  @JsonSubTypes.Type(Event.Changed.class)
})
public sealed interface Event {
  enum Ending {
    SUCCEEDED,
    FAILED,
    HUNG
  }

  /** The only reasons for which a command may fail. */
  enum Excuse {
    /** The client itself was killed, paused or cut off meanwhile. */
    OWN_FAULT,
    /** A whole pod was away, with every copy of a file that the command reads. */
    INPUT_AWAY,
    /** Both nodes of a pair were away, and the command named a file that only they hold. */
    PAIR_AWAY,
    /** A program that was not restartable lost its driver or its process, and listed any writes. */
    HAD_BEGUN,
    /** It was a plain rerun of such a program after a write, and was refused with the same list. */
    REFUSED,
    /** A fault overlapped a change of nodes, which must then succeed when it is repeated. */
    CHANGE_STRUCK,
    /**
     * As many disks were wiped during a load as it has copies, and it said that a chunk is gone.
     */
    COPIES_LOST
  }

  /**
   * What a run sets out to do besides the usual, and therefore which promises it must check.
   *
   * @param aimedAt the paths that faults must meet, or null for the mixed workload
   */
  record Scope(
      boolean faults,
      boolean lastingFaults,
      boolean nightFiles,
      boolean programs,
      boolean notebook,
      boolean changes,
      boolean runIds,
      Set<DefaultPath> aimedAt)
      implements Event {
    public static final Scope USUAL =
        new Scope(false, false, false, false, false, false, false, null);

    public static Scope ofNights(Set<DefaultPath> aimedAt) {
      return new Scope(true, false, false, false, false, false, false, aimedAt);
    }
  }

  /**
   * A command, and all that it printed.
   *
   * @param excuse null if it succeeded, or had none
   */
  record Call(
      String client,
      List<String> command,
      long startMillis,
      long endMillis,
      Ending ending,
      Excuse excuse,
      String said)
      implements Event {}

  /**
   * @param phases what the pool was seen doing as it struck
   * @param evidence what showed that it struck, or null if nothing did
   * @param stalled it was a lasting one, and no work went on
   * @param unhealed what was still amiss long after it was lifted, or null
   */
  record Fault(
      Kind kind,
      Role role,
      String victim,
      boolean lasting,
      Set<Phase> phases,
      long startMillis,
      long liftedMillis,
      long healedMillis,
      String evidence,
      boolean stalled,
      String unhealed)
      implements Event {}

  /**
   * @param files a digest of the names and bytes of what {@code reference} wrote
   */
  record Reference(String query, Digest files) implements Event {}

  /**
   * What {@code get} gave.
   *
   * @param expectedRows counted from the data as it was made, without Spark
   * @param copies of the file that has the fewest, by the journal. Those in one rack count once.
   */
  record Fetched(String job, String query, Digest files, long rows, long expectedRows, int copies)
      implements Event {}

  /**
   * A load that is not confirmed may take effect or not, but wholly. Dropping a table counts as a
   * load of no rows, and dropping a segment as an append of a negative number.
   */
  record Loaded(String table, boolean append, long rows, boolean confirmed) implements Event {}

  /** What {@code tables} showed. A table that is absent has no rows. */
  record Listed(String table, long rows) implements Event {}

  /** A job of a night without faults, in a pod of so many nodes. */
  record Measured(
      String job, long shuffleBytes, long computedShuffleBytes, long shuffles, int nodes)
      implements Event {}

  /**
   * What a program printed, or a notebook was told.
   *
   * @param expected known without Spark
   */
  record Answered(String job, String expected, String given) implements Event {}

  /**
   * A run of a program, which appends once in each try that gets so far.
   *
   * @param tries how many began, by their own traces
   * @param appends by the growth of the table
   * @param listedAppends by the pool's list of the program's writes
   * @param listsWrites whether that list has any write, even one that only began
   * @param struck whether a fault that could fall anywhere in it ended it, after the pool had
   *     recorded that it began. One that is killed at its gate has appended.
   */
  record Ran(
      String job,
      boolean restartable,
      JobRecord.State state,
      int tries,
      long appends,
      int listedAppends,
      boolean listsWrites,
      boolean struck)
      implements Event {}

  /** A plain {@code run} of a program that had written and then failed. */
  record Rerun(String job, boolean refused) implements Event {}

  /**
   * A program that a fault had ended, and that completed once its error's advice was followed.
   *
   * @param addedRows the growth of its table since before the run that failed
   */
  record Recovered(String job, long addedRows, long expectedRows) implements Event {}

  /**
   * The folder that a complete program saved.
   *
   * @param tries the ids of those whose lines it holds
   * @param marked whether it has {@code _SUCCESS}
   */
  record Saved(String job, long lines, long expectedLines, List<String> tries, boolean marked)
      implements Event {}

  /**
   * A notebook that got its answers.
   *
   * @param lostSessions the errors after which it made a new session
   * @param excused meanwhile the server's pod was away or changed its driver, or the notebook was
   *     struck
   */
  record Visited(List<String> lostSessions, boolean excused) implements Event {}

  /** A job that ran again, after every process was killed when it had mapped. */
  record Resumed(String job, long mapsRun, long mapsReused) implements Event {}

  /** An {@code add}, {@code drain} or {@code replace}, which was repeated while it failed. */
  record Changed(List<String> command, boolean done) implements Event {}

  /**
   * A job that was unfinished when its table was dropped, cut, appended to or replaced. Its output
   * is fetched afterwards, and must be that of the table as it was at the job's submission.
   *
   * @param state in which the job ended
   * @param excused meanwhile a pod or a pair was away with every copy of a file that the job reads
   */
  record Outlasted(String job, String change, JobRecord.State state, boolean excused)
      implements Event {}

  /**
   * A job that was running when a fault took effect, and that then completed.
   *
   * @param costs what the pool says that faults cost it
   */
  record Struck(String job, Set<DefaultPath> paths, List<FaultCost> costs) implements Event {}

  /** Two successive runs of a job that gives a random stamp. */
  record Retried(String job, boolean sameRunId, boolean sameBytes) implements Event {}

  /** A job some seconds after {@code cancel} said that it had stopped it. */
  record Cancelled(String job, JobRecord.State state) implements Event {}
}
