package carpool.spark.load.source

import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}
import java.nio.file.attribute.FileTime
import java.util.Base64

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Random
import scala.util.chaining._

import org.apache.arrow.vector.types.TimeUnit
import org.apache.arrow.vector.types.pojo.{ArrowType, Field, FieldType, Schema}
import org.apache.hadoop.fs.FileSystem
import org.apache.spark.sql.types.{DataType, StructField, StructType}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, BeforeEach, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.io.TempDir

import carpool.link.Digest
import carpool.metadata.catalog.{
  LoadHistory,
  LoadRecord,
  PartitionFolder,
  Segment,
  Table,
  TableDefinition
}
import carpool.metadata.common.UserError
import carpool.spark.hadoop.LocalFiles
import carpool.spark.load.{AppendRules, Loads, Origin, SourceFinder, TableLoad}

/** Which files a load takes, and that an append takes each of them once. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LoadedFilesTest {
  private val loads = new Loads
  private val workers = new Workers(2)
  private val noon = FileTime.fromMillis(1772366400000L)
  private val ids = Iterator.from(10000000).map(_.toString)
  private var dir: Path = _
  private var table = Option.empty[Table]

  @BeforeEach def startAfresh(@TempDir folder: Path): Unit = {
    dir = folder
    table = None
  }

  @AfterAll def stop(): Unit = {
    workers.close()
    loads.close()
  }

  @Test def onlyNewFilesAreAppendedHoweverTheyAreNamed(): Unit = {
    write("t/day=1/a.txt", "old")
    assertEquals(Seq("old|1"), append("t"))
    write("t/day=1/b.txt", "late")
    write("t/day=2/a.txt", "new")
    assertEquals(Seq("late|1", "new|2"), append("t"))
    Files.createSymbolicLink(dir.resolve("link"), dir.resolve("t"))
    for (name <- Seq("t", "t/day=1", "t/day=2/a.txt", "t/*", "t/*=*", "t/*/*.txt", "link"))
      assertEquals(Nil, append(name), name)
  }

  @Test def anAppendLooksOnlyAtTheHeadersOfNewFiles(): Unit = {
    write("t/day=1/a.csv", "Oslo,17")
    val origin = Origin(s"$dir/t", schema = Some("a STRING, b STRING"))
    store(fresh(origin))
    write("t/day=2/a.csv", "a,b\nBern,Graz")
    assertEquals(Seq("Bern|Graz|2"), lines(fresh(origin)))
  }

  @Test def filesWithOneNameSizeAndTimeAreToldApart(): Unit = {
    write("oslo/day=1/x/a.txt", "1001")
    append("oslo")
    write("rome/day=1/x/a.txt", "2002")
    assertEquals(Seq("2002|1"), append("rome"))
    write("oslo/day=1/y/a.txt", "1001")
    assertEquals(Seq("1001|1"), append("oslo"))
    assertEquals(Nil, append("{oslo,rome}"))
  }

  @Test def aChangedFileIsRefusedAndATouchedOneOrAConfirmedCopyIsPassedOver(): Unit = {
    val file = write("t/day=1/a.txt", "one")
    append("t")
    Files.setLastModifiedTime(file, FileTime.fromMillis(5000))
    assertEquals(Nil, append("t"))
    write("copy/day=1/a.txt", "one")
    assertThat(refusal("copy")).contains("--confirm-new")
    assertEquals(Nil, store(fresh(Origin(s"$dir/copy"), isConfirmed = true)))
    assertEquals(Nil, fresh("copy").seenFiles, "the copy is remembered, so it is not read again")

    Files.createSymbolicLink(dir.resolve("link"), dir.resolve("copy"))
    write("copy/day=1/a.txt", "two")
    for (name <- Seq("copy", "link/day=1"))
      assertThat(refusal(name)).contains("a.txt", "carpool load --sync t")
  }

  @Test def aLateFileThatIsLikeAnotherOfItsSourceIsNew(): Unit = {
    write("t/oslo/day=1/a.txt", "same")
    append("t")
    write("t/rome/day=1/a.txt", "same")
    assertEquals(Seq("same|1"), append("t"))
    write("t/rome/day=1/a.txt", "same")
    assertEquals(Nil, append("t"))
    assertEquals(Nil, append("t/rome"))
  }

  @Test def foldersGiveTheirColumnsThroughGlobsAndPlainFolders(): Unit = {
    write("t/oslo/day=1/a.txt", "a")
    write("t/rome/day=2/a.txt", "b")
    for (name <- Seq("t", "t/*", "t/*/day=*", "t/*/*/*.txt", "t/{oslo/day=1,rome/*,rome/day=2}"))
      assertEquals(Seq("a|1", "b|2"), lines(fresh(name)), name)
    write("t/rome/loose/a.txt", "c")
    assertThat(refusal("t")).contains("rome/loose lies beside")
    write("u/year=1/plain/day=2/a.txt", "d")
    assertThat(refusal("u")).contains("year=1", "recursiveFileLookup")
  }

  @Test def filesAreAppendedOnceThoughTheirFoldersGiveNoColumns(): Unit = {
    write("t/day=1/a.txt", "a")
    assertEquals(Seq("a"), append("t", "recursiveFileLookup" -> "true"))
    write("t/day=2/a.txt", "b")
    assertEquals(Seq("b"), append("t", "recursiveFileLookup" -> "true"))
  }

  @Test def jsonThatLacksThePartitionColumnIsRefused(): Unit = {
    write("t/day=1/a.json", """{"id": 1}""")
    append("t")
    write("with.json", """{"id": 2, "day": 2}""")
    TableLoad.requirePartitionColumns(table.get, fresh("with.json"))
    write("without.json", """{"id": 2}""")
    val lacking = fresh("without.json")
    assertThrows(classOf[UserError], () => TableLoad.requirePartitionColumns(table.get, lacking))
  }

  @Test def aWildcardStandsForNoHiddenName(): Unit = {
    write("t/oslo/a.txt", "a")
    write("t/_temporary/a.txt", "b")
    write("t/.staging/a.json", "c")
    for (name <- Seq("t/*", "t/*/*.txt", "t/*/a.*"))
      assertEquals(Seq("a"), lines(fresh(name)), name)
    assertEquals(Seq("b"), lines(fresh("t/_temporary/*")))
    assertEquals(Seq("b", "a"), lines(fresh("t/{oslo,_temporary}/*")))
  }

  @Test def theFilesOfAnEarlierReleaseAreNotLoadedAgain(): Unit = {
    val file = write("t/day=1/a.txt", "one")
    append("t")
    val segment = table.get.segments.get(0)
    val stamp = Digest.of(s"day=1/a.txt 4 ${noon.toMillis}".getBytes(UTF_8)).low
    val folders = Seq(new PartitionFolder("day=1", 1, Seq(Long.box(stamp)).asJava))
    val record = new LoadRecord(1, segment.load.source, null, false)
    val old = table.map { it =>
      new Table("t", it.schemaJson, it.definition, Seq(segmentOf(folders, record, Nil)).asJava)
    }
    def appendToOld(name: String) = {
      table = old
      append(name)
    }

    assertEquals(Nil, appendToOld("t"))
    Files.setLastModifiedTime(write("copy/day=1/a.txt", "one"), FileTime.fromMillis(5000))
    assertEquals(Nil, appendToOld("copy"))
    write("other/day=1/a.txt", "two")
    assertEquals(Seq("two|1"), appendToOld("other"))

    // Once its day is dropped, nothing lists the file, and a copy must still not bring it back.
    appendToOld("t")
    table = table.map { it =>
      it.withSegments(java.util.List.of()).withHistory(it.history.withFilesOf(it.segments))
    }
    assertEquals(Nil, append("t"))
    assertThat(refusal("copy")).contains("an earlier release", "copy/day=1/a.txt")
    write("exact/day=1/a.txt", "one")
    write("exact/day=1/late.txt", "late")
    assertThat(refusal("exact")).contains("from another folder")
    assertEquals(Seq("late|1"), store(fresh(Origin(s"$dir/exact"), isConfirmed = true)))

    Files.setLastModifiedTime(file, FileTime.fromMillis(5000))
    for (name <- Seq("t", "copy"))
      assertThat(assertThrows(classOf[UserError], () => appendToOld(name)))
        .hasMessageContaining("an earlier release")
  }

  @Test def aFileThatAnEarlierReleaseMayHaveLoadedUnlistedIsRefused(): Unit = {
    val file = write("t/day=1/a.txt", "one")
    append("t")
    val stamp = Digest.of(s"day=1/a.txt 4 ${noon.toMillis}".getBytes(UTF_8)).low
    val folders = Seq(new PartitionFolder("day=1", 1, Seq(Long.box(stamp)).asJava))
    val (tooMany, overwritten) = (segmentOf(folders, null, Nil), segmentOf(Nil, null, folders))
    val empty = table.get.withSegments(java.util.List.of()).withHistory(LoadHistory.EMPTY)
    val olds = Seq(tooMany, overwritten).map(it => empty.withSegments(Seq(it).asJava)) :+
      empty.withHistory(LoadHistory.EMPTY.withFilesOf(Seq(tooMany).asJava))
    write("t/day=1/late.txt", "late")
    write("t/day=2/a.txt", "two")
    for (old <- olds) {
      table = Some(old)
      Files.setLastModifiedTime(file, FileTime.fromMillis(5000))
      assertThat(refusal("t")).contains("an earlier release", "day=1/a.txt")
      assertEquals(
        Seq("late|1"),
        lines(fresh(Origin(s"$dir/t/day=1/late.txt"), isConfirmed = true))
      )
      assertEquals(Seq("two|2"), append("t/day=2"))
      Files.setLastModifiedTime(file, noon)
      assertEquals(Seq("late|1"), append("t"))
    }
    val saved = segmentOf(folders, new LoadRecord(1, null, null, false), Nil)
    table = Some(empty.withSegments(Seq(saved).asJava))
    assertEquals(Seq("late|1"), append("t/day=1/late.txt"), "a program saved those rows")
  }

  @Test def anAppendKeepsEachHeadingWithItsColumn(): Unit = {
    val (usual, swapped) = ("sender STRING, receiver STRING", "receiver STRING, sender STRING")
    def mail(text: String, schema: String, options: (String, String)*) =
      fresh(Origin(s"${write(s"${ids.next()}.csv", text)}", None, Some(schema), options.toMap))
    def refusalOf(load: => Source) = assertThrows(classOf[UserError], () => load).getMessage
    val header = "header" -> "true"
    store(mail("a,b\nann,bob", usual, header))
    for (known <- Seq(table, table.map(asLoadedEarlier))) {
      table = known
      assertThat(refusalOf(mail("b,a\nbob,ann", usual, header))).contains("'a'", "--schema")
      assertThat(refusalOf(mail("a,b\nann,bob", usual))).contains("--option header=true")
      assertEquals(Seq("ann|bob"), lines(mail("b,a\nbob,ann", swapped, header)))
      assertEquals(Seq("ann|bob"), lines(mail("x,y\nann,bob", usual, header)))
      val byPosition = mail("b,a\nann,bob", usual, header, "enforceSchema" -> "true")
      assertEquals(Seq("ann|bob"), store(byPosition))
    }
  }

  @Test def durationsHaveOneUnitAtAnyDepthAndInEveryAppend(): Unit =
    for (shape <- Seq("plain", "list", "struct", "map")) {
      val files = Seq(TimeUnit.SECOND, TimeUnit.MICROSECOND).map(durations(shape, _))
      table = None
      assertThat(refusal(shape)).contains("durations of v", "in s", "in us")
      append(files(0))
      for (known <- Seq(table, table.map(asLoadedEarlier))) {
        table = known
        assertThat(refusal(files(1))).contains(files(1), "in us", "in s;")
        assertEquals(1, append(copyOf(files(0))).size)
      }
    }

  @Test def nanosecondsAndPlainNumbersAreNotMixedInATableOfAnEarlierRelease(): Unit = {
    loads.exported(dir.resolve("times.parquet"), "SELECT '2026-03-01'::TIMESTAMP_NS v")
    loads.exported(dir.resolve("plain.parquet"), "SELECT 5::BIGINT v")
    for (Seq(first, next) <- Seq("times.parquet", "plain.parquet").permutations) {
      table = None
      append(first)
      table = table.map(asLoadedEarlier)
      assertThat(refusal(next)).contains("plain.parquet has plain numbers")
      assertEquals(1, append(copyOf(first)).size)
    }
  }

  @Test def aShardKnowsAFileThroughALinkAndAfterATouch(): Unit = {
    val files = Seq(write("t/day=1/a.txt", "a"), write("plain/a.txt", "b"))
    Files.createSymbolicLink(dir.resolve("link"), dir)
    def stamps(name: String) = {
      val loaded = new LoadedFiles(None, workers)
      val all = new SourceFinder(loads.spark, Origin(s"$dir/$name")).find(None)
      loaded.stampsOf(all, new AppendRules(loaded).newIn(all)).values.toSet
    }
    val first = Seq("t", "plain").map(stamps)
    files.foreach(Files.setLastModifiedTime(_, FileTime.fromMillis(5000)))
    assertEquals(first, Seq("link/t", "link/plain").map(stamps))
    write("plain/a.txt", "c")
    assertThat(stamps("plain").head).isNotEqualTo(first(1).head)
  }

  /** Each file has one row of its own, and all have the same size and, unless touched, time. */
  @Test def inRandomSequencesEachFileIsAppendedOnce(): Unit = {
    val random = new Random(7)
    def pick[T](from: Iterable[T]) = random.shuffle(from.toSeq).headOption
    val onDisk = mutable.TreeMap.empty[String, String]
    val rowsOfSegment = mutable.Map.empty[String, Set[String]]
    val had = mutable.Set.empty[String]
    // By row, the roots in which an append has seen its file.
    val seenIn = mutable.Map.empty[String, Set[String]].withDefaultValue(Set.empty)
    def rootOf(name: String) = name.take(2)
    def put(name: String, row: String): Unit = {
      write(name, row)
      onDisk(name) = row
    }
    def segments = table.toSeq.flatMap(_.segments.asScala)
    def keep(left: Seq[Segment]): Unit = table = table.map(_.withSegments(left.asJava))

    for (step <- 0 until 300) random.nextInt(10) match {
      case 0 | 1 =>
        val name = s"r${random.nextInt(3)}/day=${random.nextInt(3)}/f${random.nextInt(8)}.txt"
        if (!onDisk.contains(name)) put(name, ids.next())
      case 2 =>
        for ((name, row) <- pick(onDisk); copy = s"r${random.nextInt(3)}${name.drop(2)}")
          if (!onDisk.contains(copy)) put(copy, row)
      case 3 =>
        for (name <- pick(onDisk.keys))
          Files.setLastModifiedTime(dir.resolve(name), FileTime.fromMillis(step * 1000L))
      case 4 =>
        for (segment <- pick(segments)) {
          keep(segments.filterNot(_ == segment))
          if (random.nextBoolean()) had --= rowsOfSegment(segment.id)
          else table = table.map(it => it.withHistory(it.history.withFilesOf(Seq(segment).asJava)))
        }
      case 5 if step % 5 == 0 =>
        val overwritten = segmentOf(Nil, null, segments.flatMap(_.loadedFolders.asScala))
        rowsOfSegment(overwritten.id) = segments.flatMap(it => rowsOfSegment(it.id)).toSet
        keep(Seq(overwritten))
      case _ =>
        for (name <- pick(onDisk.keys)) {
          val named = name.take(pick(Seq(2, "r0/day=0".length)).get)
          val expected = onDisk.filter(_._1.startsWith(named)).values.filterNot(had).toSeq
          val origin = Origin(s"$dir/$named${pick(Seq("", "/*")).get}")
          seenIn.filterInPlace((row, _) => had(row))
          val (root, inSource) = (rootOf(named), onDisk.filter(_._1.startsWith(named)).values)
          // A file that the table has had only from other folders could be another depot's delivery.
          val hasDoubtfulCopy = inSource.exists(row => had(row) && !seenIn(row)(root))
          if (hasDoubtfulCopy)
            assertThat(assertThrows(classOf[UserError], () => fresh(origin): Unit, s"step $step"))
              .hasMessageContaining("--confirm-new")
          inSource.foreach(seenIn(_) += root)
          val added = store(fresh(origin, isConfirmed = hasDoubtfulCopy))
          assertEquals(expected.sorted, added.map(_.takeWhile(_ != '|')).sorted, s"step $step")
          had ++= expected
          if (expected.nonEmpty) rowsOfSegment(segments.last.id) = expected.toSet
        }
    }
    assertThat(had.size).isGreaterThan(10)
  }

  /** The table without what only this release notes. */
  private def asLoadedEarlier(table: Table): Table = {
    val columns = DataType.fromJson(table.schemaJson).asInstanceOf[StructType]
    val plain = StructType(columns.map(column => StructField(column.name, column.dataType)))
    val segments =
      table.segments.asScala.map(it =>
        segmentOf(Nil, new LoadRecord(1, it.load.source, null, false), Nil)
      )
    new Table("t", plain.json, table.definition, segments.asJava)
  }

  /** Writes a file as pyarrow would, whose column `v` has one duration. Returns its name. */
  private def durations(shape: String, unit: TimeUnit): String = {
    def field(name: String, kind: ArrowType, inside: Field*) =
      new Field(name, FieldType.nullable(kind), inside.asJava)
    def duration(name: String) = field(name, new ArrowType.Duration(unit))
    val (value, column) = shape match {
      case "plain" => "5::BIGINT" -> duration("v")
      case "list" => "[5::BIGINT]" -> field("v", new ArrowType.List, duration("element"))
      case "struct" => "{'W': 5::BIGINT}" -> field("v", new ArrowType.Struct, duration("W"))
      case _ =>
        val pair = field(
          "entries",
          new ArrowType.Struct,
          field("key", new ArrowType.Utf8),
          duration("value")
        )
        "MAP {'k': 5::BIGINT}" -> field("v", new ArrowType.Map(false), pair)
    }
    val note = Base64.getEncoder.encodeToString(new Schema(Seq(column).asJava).serializeAsMessage)
    val name = s"$shape/$unit.parquet"
    loads.exported(
      dir.resolve(name),
      s"SELECT $value v",
      s"(KV_METADATA {'ARROW:schema': '$note'})"
    )
    name
  }

  private def write(name: String, line: String): Path =
    Files.setLastModifiedTime(loads.write(dir.resolve(name), s"$line\n".getBytes(UTF_8)), noon)

  private def fresh(name: String): Source = fresh(Origin(s"$dir/$name"))

  private def copyOf(name: String): String =
    Files.copy(dir.resolve(name), dir.resolve(s"${ids.next()}.parquet")).getFileName.toString

  private def fresh(origin: Origin, isConfirmed: Boolean = false): Source = {
    val rules = new AppendRules(new LoadedFiles(table, workers), isConfirmed)
    val columns = table.map(it => DataType.fromJson(it.schemaJson).asInstanceOf[StructType])
    val finder = new SourceFinder(loads.spark, origin)
    // As in the command, nothing outside the source can be opened in the usual way.
    val conf = loads.spark.sessionState.newHadoopConf()
    SourceLinks.confineTo(origin.path, conf)
    try rules.newIn(finder.find(columns, Some(rules))).tap(rules.requireOnlyNewRows)
    finally
      Some(FileSystem.getLocal(conf)).collect { case files: LocalFiles =>
        files.confineTo(dir.getRoot)
      }
  }

  private def lines(source: Source): Seq[String] = loads.rowsOf(source).map(_.mkString("|"))

  private def refusal(name: String): String =
    assertThrows(classOf[UserError], () => fresh(name)).getMessage

  private def append(name: String, options: (String, String)*): Seq[String] =
    store(fresh(Origin(s"$dir/$name", options = options.toMap)))

  /** Changes the table's record as the catalog would, and returns the rows that it has added. */
  private def store(source: Source): Seq[String] = {
    val survey = Survey.of(source, workers)
    val before = table.getOrElse {
      val definition =
        new TableDefinition(source.folderColumns.names.toSeq.asJava, java.util.Map.of())
      new Table("t", source.schema.json, definition, java.util.List.of())
    }
    val added = Option.when(source.fileCount > 0) {
      val record = new LoadRecord(1, source.record(survey.slices))
      segmentOf(survey.folders, record, source.foldersWithoutColumns(survey.slices))
    }
    val after = before.withSegments((before.segments.asScala ++ added).asJava)
    table = Some(
      after.withHistory(
        after.history
          .withSeen(source.seenFiles.asJava, after.loadedStamps)
          .withNotesOf(source.history())
      )
    )
    lines(source)
  }

  private def segmentOf(
      own: Seq[PartitionFolder],
      load: LoadRecord,
      inherited: Seq[PartitionFolder]
  ) =
    new Segment(
      ids.next(),
      java.util.List.of(),
      java.util.List.of(),
      0,
      own.asJava,
      0,
      load,
      inherited.asJava
    )
}
