package carpool.spark.load

import java.io.{ByteArrayOutputStream, OutputStream}
import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream
import org.apache.commons.compress.compressors.snappy.FramedSnappyCompressorOutputStream
import org.apache.hadoop.conf.Configuration
import org.apache.parquet.example.data.Group
import org.apache.parquet.example.data.simple.{NanoTime, SimpleGroup}
import org.apache.parquet.hadoop.example.ExampleParquetWriter
import org.apache.parquet.io.LocalOutputFile
import org.apache.parquet.schema.MessageTypeParser
import org.apache.spark.SparkException
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.types.StructType
import org.assertj.core.api.Assertions.{assertThat, assertThatCode}
import org.junit.jupiter.api.{AfterAll, BeforeEach, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.io.TempDir

import carpool.metadata.catalog.SourceFiles
import carpool.metadata.common.UserError
import carpool.spark.load.format.ParquetSource
import carpool.spark.load.source.{Listing, Survey, Workers}
import carpool.spark.plan.FolderPaths

/** Every value of every file arrives, or the load is refused. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExactLoadTest {
  private val loads = new Loads
  private val counter = Iterator.from(0)
  private var root: Path = _

  /** Written after an LZ4 or Snappy file, it shows that the writer had finished. */
  private val Committed = "_SUCCESS" -> Array.emptyByteArray

  @BeforeEach def useFolder(@TempDir dir: Path): Unit = root = dir

  @AfterAll def stop(): Unit = loads.close()

  @Test def csvIsReadOnlyInItsOwnEncoding(): Unit = {
    val names = "name\nOslo\nMüller €\n"
    val excel = folderOf("a.csv" -> "name\nx\n".getBytes, "b.csv" -> names.getBytes("windows-1252"))
    excel.isRefused("b.csv, line 3", "--option encoding=windows-1252")
    excel.option("multiLine=false").isRefused("b.csv, line 3")
    excel.option("mode=PERMISSIVE").isRefused("b.csv, line 3")
    excel.onto("name STRING").isRefused("b.csv, line 3")
    excel.option("encoding=US-ASCII").isRefused("b.csv, line 3")
    excel.option("encoding=ISO-8859-1").isRefused("b.csv", "windows-1252")
    excel.option("encoding=windows-1252").gives("x", "Oslo", "Müller €")

    val utf8 = folder("a.csv" -> names)
    utf8.option("encoding=windows-1252").isRefused("a.csv is in UTF-8")
    utf8.option("encoding=UTF-16").isRefused("a.csv")
    folderOf("a.csv" -> names.getBytes("UTF-16LE")).isRefused("UTF-16")
    folderOf("a.txt" -> names.getBytes("UTF-16")).isRefused("UTF-16")
  }

  @Test def everyParquetFileMustHaveTheColumns(): Unit = {
    val (day, table) = ("1 id, 5 grams", "id INT, grams INT")
    for (odd <- Seq("2 id, 7 weight", "2 id, 7 grams, 8 weight"))
      parquet(day, odd, day).onto(table).isRefused("1.parquet", "weight")
    parquet(day, "2 id", day).onto(table).isRefused("1.parquet", "lacks the column grams")
    parquet(day, "2 id, 7 weight").isRefused("1.parquet", "--option mergeSchema=true")
    parquet(day, "2 id, 7 weight").option("mergeSchema=true").gives("1|5|null", "2|null|7")
    parquet("[{'hub': 1}] AS stops", "[{'hub': 2, 'bay': 'n'}] AS stops").isRefused("stops.bay")
    parquet("7 GRAMS, 2::SMALLINT id").onto(table).gives("2|7")

    parquet(day).schema("id INT, gramms INT").isRefused("lacks the column gramms")
    parquet(s"$day, uuid() u").schema("grams BIGINT").gives("5")
  }

  @Test def appendedJsonMayLackFieldsButHaveNoOthers(): Unit = {
    val table = "id BIGINT, at STRUCT<hub: BIGINT>, stops ARRAY<STRUCT<n: BIGINT>>"
    def appended(record: String) = folder("a.json" -> s"""{"id": 1}\n$record\n""").onto(table)
    appended("""{"at": {"hub": 5, "bay": "north"}}""").isRefused("a.json, line 2", "at.bay")
    appended("""{"stops": [{"n": 1}, {"m": 2}]}""").isRefused("stops.m")
    appended("""{"id": 2, "id": 3}""").isRefused("'id' twice")
    appended("""{"at": {"hub": 5, "bay": null}}""").gives("1|null|null", "null|{5}|null")

    val record = folder("a.json" -> """{"id": 1, "grams": 5}""")
    record.schema("id INT").gives("1")
    record.schema("id INT, gramms INT").isRefused("grams", "gramms")
  }

  @Test def jsonKeysInAnotherCaseAreNamed(): Unit = {
    val file = folder("a.json" -> """{"Grams": 7, "at": {"Hub": 1}}""")
    file.onto("grams BIGINT, at STRUCT<Hub: BIGINT>").isRefused("'Grams'", "'grams'")
    file.onto("Grams BIGINT, at STRUCT<hub: BIGINT>").isRefused("'at.Hub'", "'hub'")
    file.schema("grams INT").isRefused("'Grams'", "'grams'")
    file.onto("grams INT").schema("Grams INT").gives("7")
    folder("a.json" -> "{\"id\": 1}\n{\"ID\": 2}\n").isRefused("'ID'", "'id'")
  }

  @Test def noJsonRecordIsLostInAnyEncodingOrMode(): Unit = {
    val lines = "{\"city\": \"Zürich\"}\n{\"city\": \"Malmö\"}\n"
    val wide = folderOf("a.json" -> lines.getBytes("UTF-16"))
    wide.option("encoding=UTF-16").option("multiLine=true").isRefused("a.json, line 2")
    val narrow = folderOf("a.json" -> lines.getBytes("windows-1252"))
    narrow.isRefused("--option encoding=")
    narrow.option("encoding=windows-1252").gives("Zürich", "Malmö")
    folderOf("a.json" -> """[{"city": "Malmö"}]""".getBytes("windows-1252"))
      .option("encoding=UTF-8")
      .option("multiLine=true")
      .isRefused("not in UTF-8")
    for (option <- Seq("encoding=UTF-8", "mode=DROPMALFORMED", "mode=PERMISSIVE"))
      folder("a.json" -> """{"id":1}{"id":2}""").option(option).isRefused("a.json, line 1")
  }

  @Test def aCompressedFileIsReadWholeOrRefused(): Unit = {
    val random = new Random(1)
    val lines = Seq.fill(30000)(random.alphanumeric.take(12).mkString)
    val text = lines.mkString("", "\n", "\n").getBytes
    def framed(bytes: Array[Byte])(stream: OutputStream => OutputStream) = {
      val out = new ByteArrayOutputStream
      Using.resource(stream(out))(_.write(bytes))
      out.toByteArray
    }
    val few = text.take(13 * 500)
    val sound = Seq("lz4", "snappy").map(e => (e, loads.packed(s"a.$e", text), lines)) ++ Seq(
      ("lz4", framed(few)(new FramedLZ4CompressorOutputStream(_)), lines.take(500)),
      ("snappy", framed(text)(new FramedSnappyCompressorOutputStream(_)), lines),
      ("bz2", framed(text)(new BZip2CompressorOutputStream(_, 1)), lines)
    )
    for ((ending, bytes, expected) <- sound) {
      val name = s"a.log.$ending"
      folderOf(name -> bytes, Committed).gives(expected: _*)
      folderOf(name -> (bytes ++ bytes), Committed).gives(expected ++ expected: _*)
      folderOf(name -> text, Committed).isRefused(name)
      val cut = folderOf(name -> bytes.take(bytes.length * 5 / 6), Committed)
      cut.isRefused(name)
      assertThrows(classOf[SparkException], () => loads.spark.read.text(s"${cut.dir}").collect())
    }

    val bzip2 = sound.last._2
    val secondBlock = (100 until bzip2.length * 8).find { bit =>
      (bit until bit + 48).foldLeft(0L)((all, i) => all << 1 | bzip2(i / 8) >> (7 - i % 8) & 1) ==
        0x314159265359L
    }
    val at = secondBlock.get / 8 + 2
    folderOf("a.log.bz2" -> bzip2.updated(at, (bzip2(at) ^ 1).toByte)).isRefused("a.log.bz2")

    val gzipped = loads.packed("a.gz", text)
    folderOf("a.log.xz" -> text).isRefused("a.log.xz", "unpack it")
    folderOf("a.log" -> gzipped).isRefused("gzip")
    folderOf("a.log.gz" -> loads.packed("a.gz", gzipped)).isRefused("gzip")
  }

  @Test def aFileThatWasCutBetweenTwoBlocksInMidLineIsRefused(): Unit = {
    val text = (1000000 until 1060000).mkString("id\n", "\n", "\n").getBytes
    for (format <- Seq("log", "csv"); codec <- Seq("lz4", "snappy")) {
      val name = s"a.$format.$codec"
      val packed = loads.packed(name, text)
      val firstBlock = packed.take(8 + java.nio.ByteBuffer.wrap(packed).getInt(4))
      folderOf(name -> firstBlock, Committed).isRefused(name, "cut short")
    }
  }

  @Test def aZstdFileThatWasCutInItsSecondFrameIsRefused(): Unit = {
    val frames = Seq("id\n10\n", "20\n30\n").flatMap(text => loads.packed("a.zst", text.getBytes))
    folderOf("a.csv.zst" -> frames.toArray).gives("10", "20", "30")
    folderOf("a.csv.zst" -> frames.dropRight(2).toArray).isRefused("a.csv.zst")
  }

  @Test def aCompressedFileThatWasCutToNothingIsRefused(): Unit =
    for (ending <- Seq("gz", "bz2", "zst", "deflate", "lz4", "snappy")) {
      val (name, other) = (s"a.log.$ending", "b.log" -> "one\n".getBytes)
      folderOf(name -> loads.packed(name, Array.emptyByteArray), other, Committed).gives("one")
      folderOf(name -> Array.emptyByteArray, other).isRefused(name, "cut short")
    }

  @Test def anEmptyFileIsListedAlthoughTheSiteNamesAnAbsentCodec(): Unit = {
    val conf = new Configuration
    conf.set("io.compression.codecs", "example.AbsentCodec")
    Files.createFile(root.resolve("done"))
    assertThatCode(() => new Listing(s"$root", None, conf)).doesNotThrowAnyException()
  }

  @Test def aPipeIsRefused(): Unit = {
    val logs = folder("a.log" -> "one\n", "empty.log" -> "")
    logs.gives("one")
    val pipe = logs.dir.resolve("feed.log")
    assertEquals(0, new ProcessBuilder("mkfifo", s"$pipe").start().waitFor())
    logs.isRefused("feed.log is not a regular file")
    for (path <- Seq(s"$pipe", "/dev/null", "/proc/self/status"))
      Load(Path.of(path), Origin(path, Some("text"))).isRefused("not a regular file")
  }

  @Test def aTypeIsInferredOnlyIfItKeepsEveryValue(): Unit = {
    val codes = Seq(
      Seq("02134", "2134"),
      Seq("1D", "1F"),
      Seq("12E3", "7"),
      Seq("+4712345678", "1"),
      Seq("08:30", "17:45"),
      Seq("2026-03", "2026-04"),
      Seq("1" * 40, "1"),
      Seq("9007199254740993", "0.5"),
      Seq("2026-03-01 10:00:00.123456789", "2026-03-01 10:00:00")
    )
    for (values <- codes) folder("a.csv" -> ("v" +: values).mkString("\n")).gives(values: _*)
    folder("zip=02134/a.csv" -> "n\n1", "zip=2134/a.csv" -> "n\n2").gives("1|02134", "2|2134")
    val numbers = Seq("9007199254740993", "0.12345678901234567890")
    folder("a.json" -> numbers.map(n => s"""{"v": $n, "w": 1}""").mkString("\n"))
      .gives(numbers.map(_ + "|1"): _*)

    val ordinary = folder(
      "a.csv" -> ("i,l,w,d,day,at,ok\n" +
        s"-7,4000000000,${"9" * 30},12.50,2026-03-01,2026-03-01T10:00:00.000Z,True\n" +
        "0,1,1,1e-05,2026-03-02,2026-03-02 10:00:00.123456+01,false\n" +
        ",,,0.30000000000000004,,2026-03-03,\n")
    )
    assertEquals(
      StructType.fromDDL(
        "i INT, l BIGINT, w DECIMAL(30,0), d DOUBLE, day DATE, at TIMESTAMP, ok BOOLEAN"
      ),
      ordinary.run().columns
    )
  }

  @Test def neitherAZoneNorADateIsGuessed(): Unit = {
    def csv(value: String) = folder("a.csv" -> s"id,v\n1,$value\n")
    val time = "2026-06-01 10:00:00"
    for (value <- Seq("BST", "IST", "CST", "CET").map(s"$time " + _)) {
      csv(value).gives(s"1|$value")
      csv(value).onto("id INT, v TIMESTAMP").isRefused(value, "timeZone")
      csv(value).schema("id INT, v TIMESTAMP").isRefused(value, "timeZone")
      folder("a.json" -> s"""{"v": "$value"}""").schema("v TIMESTAMP").isRefused(value)
    }
    for (zone <- Seq("+01:00", " Europe/London", " GMT+01:00", " UTC+1"))
      csv(time + zone).gives("1|2026-06-01 09:00:00")
    csv(s"$time UTC").gives(s"1|$time")
    csv(s"$time JST").schema("id INT, v TIMESTAMP").gives("1|2026-06-01 01:00:00")
    csv(s"$time BST")
      .option("timestampFormat=yyyy-MM-dd HH:mm:ss 'BST'")
      .option("timeZone=+01:00")
      .gives("1|2026-06-01 09:00:00")

    for (code <- Seq("1234-5-6", "12345-01-02")) {
      csv(code).gives(s"1|$code")
      csv(code).onto("id INT, v DATE").isRefused(code, "--schema")
      folder(s"v=$code/a.csv" -> "id\n1").gives(s"1|$code")
    }
    csv("1234-5-6").schema("id INT, v DATE").gives("1|1234-05-06")
    for (day <- Seq("2026-3-1", "2026-03-01")) csv(day).onto("id INT, v DATE").gives("1|2026-03-01")
    csv("9999-12-31").onto("id INT, v DATE").gives("1|9999-12-31")
  }

  @Test def aZoneIsNotGuessedForAPatternEither(): Unit = {
    val pattern = "timestampFormat=d MMM yyyy HH:mm z"
    def csv(value: String) = folder("a.csv" -> s"id,v\n1,$value\n").option(pattern)
    val time = "1 Jun 2026 10:00"
    for (value <- Seq("BST", "bst", "IST", "CST", "CET", "EST").map(s"$time " + _)) {
      csv(value).gives(s"1|$value")
      csv(value).schema("id INT, v TIMESTAMP").isRefused(value, "timeZone")
      val json = folder("a.json" -> s"""{"v": "$value"}""").option(pattern)
      json.schema("v TIMESTAMP").isRefused(value)
    }
    for (zone <- Seq("+01:00", "Europe/London", "GMT+01:00", "Portugal", "WEST"))
      csv(s"$time $zone").gives("1|2026-06-01 09:00:00")
    csv(s"$time UTC").gives("1|2026-06-01 10:00:00")
    csv(s"$time EDT").gives("1|2026-06-01 14:00:00")
    csv("1 Jan 2026 10:00 EST").gives("1|2026-01-01 15:00:00")
    // The hour that comes twice.
    csv("1 Nov 2026 01:30 EST").schema("id INT, v TIMESTAMP").isRefused("EST")
    for (value <- Seq("08:30", "2026-06-01 10:00:00 BST"))
      csv(value)
        .option("enableDateTimeParsingFallback=true")
        .schema("id INT, v TIMESTAMP")
        .isRefused(value)
  }

  @Test def aZoneIsNotGuessedForAFullNameOrAfterOtherLetters(): Unit = {
    def csv(pattern: String, time: String) =
      folder("a.csv" -> s"id,v\n1,2026-06-01 $time\n")
        .option(s"timestampFormat=yyyy-MM-dd $pattern")
    val misread = Seq(
      "HH:mm zzzz" -> "10:00 British Summer Time",
      "HH:mm zzzz" -> "10:00 Eastern Standard Time",
      "HH:mm zzzz" -> "10:00 CET",
      "HH:mm:ss.SSS zzzz" -> "10:00:00.5 Irish Standard Time",
      "HH:mm 'GMT'Z (zzzz)" -> "10:00 GMT+0100 (British Summer Time)",
      "HH:mm vvvv" -> "10:00 British Summer Time",
      "hh:mmaz" -> "10:00AMBST",
      "hh:mmazzzz" -> "10:00AMCET"
    )
    for ((pattern, time) <- misread) {
      csv(pattern, time).gives(s"1|2026-06-01 $time")
      csv(pattern, time).schema("id INT, v TIMESTAMP").isRefused("timeZone")
    }
    val kept = Seq(
      "HH:mm zzzz" -> "06:00 Eastern Daylight Time",
      "HH:mm zzzz" -> "15:30 india standard time",
      "HH:mm zzzz" -> "10:00 Greenwich Mean Time",
      "HH:mm zzzz" -> "10:00 Coordinated Universal Time",
      "HH:mm zzzz" -> "11:00 Europe/London",
      "HH:mm zzzz" -> "11:00 GMT+01:00",
      "HH:mm zzzz" -> "11:00 +01:00",
      "HH:mm[ zzzz]" -> "10:00",
      "HH:mmz" -> "10:00Z",
      "hh:mmaz" -> "10:00AMUTC"
    )
    for ((pattern, time) <- kept) csv(pattern, time).gives("1|2026-06-01 10:00:00")
    csv("HH:mm zzzz", "19:00 日本標準時").option("locale=ja").gives("1|2026-06-01 10:00:00")

    def inSpring(time: String) = folder("a.csv" -> s"v\n2026-03-08 $time Eastern Daylight Time\n")
      .option("timestampFormat=yyyy-MM-dd HH:mm zzzz")
      .schema("v TIMESTAMP")
    inSpring("02:30").isRefused("timeZone") // The region's clocks skip that hour.
    inSpring("03:00").gives("2026-03-08 07:00:00")
  }

  @Test def aValueThatItsColumnCannotHoldIsRefused(): Unit = {
    def csv(value: String) = folder("a.csv" -> s"v\n$value\n")
    def json(value: String) = folder("a.json" -> s"""{"v": $value}""")
    val lossy = Seq(
      "DATE" -> "2026-03-02 17:45:00",
      "DATE" -> "2026",
      "TIMESTAMP" -> "08:30",
      "TIMESTAMP_NTZ" -> "2026-03-02 17:45:00.1234567",
      "DECIMAL(20,0)" -> "1.5"
    )
    for ((kind, value) <- lossy; file <- Seq(csv(value), json(s"\"$value\""))) {
      file.onto(s"v $kind").isRefused(s"'$value' in the column v")
      file.schema(s"v $kind").isRefused(s"'$value' in the column v")
    }
    csv("1D").schema("v DOUBLE").isRefused("'1D'")
    csv("02134").onto("v INT").isRefused("'02134'", "--schema")
    csv("02134").onto("v INT").schema("v INT").gives("2134")
    csv("2026-03-02 00:00:00").onto("v DATE").gives("2026-03-02")
    json("9007199254740993").onto("v DOUBLE").isRefused("9007199254740993")
    json("200").schema("v TINYINT").isRefused("'200'")
    json("1772359200000").schema("v TIMESTAMP").isRefused("1772359200000")

    def in(name: String) = folder(s"$name/a.csv" -> "n\n1")
    in("day=2026-03-02 old").onto("n INT, day DATE").isRefused("2026-03-02 old")
    in("zip=02134").onto("n INT, zip INT").isRefused("02134")
    in("month=01").onto("n INT, month INT").gives("1|1")
  }

  @Test def everyHeaderIsComparedWithTheFirst(): Unit = {
    def two(first: String, second: String) =
      folder("a.csv" -> s"$first\n0,Oslo,Rome\n", "b.csv" -> s"$second\n1,Rome,Oslo\n")
    val columns = "parcel INT, origin STRING, target STRING"
    two(",origin,target", ",target,origin").isRefused("b.csv")
    two(",origin,target", "7,Bern,Graz").isRefused("b.csv")
    two("No,origin,target", "No,target,origin").schema(columns).isRefused("b.csv")
    two("parcel, origin, target", "parcel, target, origin").schema(columns).isRefused("b.csv")
    two("No,From,To", "No,To,From")
      .schema(columns)
      .option("header=true")
      .isRefused("b.csv", "the same columns in the same order")
    two("No,target,origin", "No,target,origin").schema(columns).isRefused("a.csv", "order")
    two("No,origin,target", "no,\"origin\",target")
      .schema(columns)
      .gives("0|Oslo|Rome", "1|Rome|Oslo")
    folder("a.csv" -> "x,y\n", "b.csv" -> "a,b\nx,y\n")
      .schema("a STRING, b STRING")
      .isRefused("b.csv")
    folder("a.csv" -> "From,To,c\nx,y,z\n")
      .schema("a STRING, b STRING, c STRING")
      .isRefused("--option header=true")
  }

  @Test def aFirstLineThatMayBeARowOrHaveAnotherSeparatorNeedsAnOption(): Unit = {
    val bare = folder("part-0.csv" -> "1,Oslo,2026-03-01\n2,Rome,2026-03-02\n")
    bare.isRefused("part-0.csv", "--option header=false")
    bare.option("header=false").gives("1|Oslo|2026-03-01", "2|Rome|2026-03-02")
    folder("a.csv" -> "id,2026\n1,5\n").gives("1|5")

    val german = folder("a.csv" -> "id;price, net\n1;7,25\n")
    german.isRefused("a.csv", "--option sep=';'")
    german.option("sep=;").option("locale=de").gives("1|7.25")
    folder("a.csv" -> "id,a;b\n1,x\n").gives("1|x")
  }

  @Test def parquetFilesInOtherUnitsAreRefused(): Unit = {
    def moment(kind: String) = s"'2026-03-01 10:00:00'::$kind"
    val pairs = Seq(
      moment("TIMESTAMP_NS") -> moment("TIMESTAMP"),
      moment("TIMESTAMP_NS") -> moment("TIMESTAMP_MS"),
      moment("TIMESTAMP_NS") -> "1::BIGINT",
      "1::BIGINT" -> "1.25::DECIMAL(18,2)",
      "1::SMALLINT" -> "70000",
      "1" -> "DATE '2026-03-01'",
      "1.5::DECIMAL(9,1)" -> "1.25::DECIMAL(9,2)"
    )
    for ((one, other) <- pairs; shape <- Seq("%s v", "[{'x': %s}] v")) {
      val (first, second) = (shape.format(one), shape.format(other))
      parquet(first, second).isRefused("1.parquet")
      parquet(second).copy(table = Some(parquet(first).run().columns)).isRefused("0.parquet")
    }
    parquet("70000 v").schema("v SMALLINT").isRefused("0.parquet")
    parquet("1::SMALLINT v", "70000 v").schema("v INT").gives("1", "70000")
    parquet(s"${moment("TIMESTAMP")} v", s"${moment("TIMESTAMP_MS")} v")
      .gives("2026-03-01 10:00:00", "2026-03-01 10:00:00")
  }

  @Test def aParquetColumnOfOnlyNullsFitsAnyType(): Unit = {
    val (text, none) = ("1 id, 'x' note", "2 id, NULL::DOUBLE note")
    parquet(text, none).gives("1|x", "2|null")
    parquet(none, text).gives("2|null", "1|x")
    parquet(none, s"$text, 3 n").option("mergeSchema=true").gives("2|null|null", "1|x|3")
    parquet(none).onto("id INT, note ARRAY<STRING>").gives("2|null")
    parquet("[{'a': NULL::INT, 'b': 1}] v", "[{'a': 'x', 'b': 2}] v").gives(
      "[{null, 1}]",
      "[{x, 2}]"
    )
    parquet("'x' v", "1.5::DOUBLE v WHERE false").gives("x")
    parquet(text, none, "3 id, 1.5::DOUBLE note").isRefused("note as DOUBLE")
  }

  @Test def aParquetColumnWithoutATypeIsAString(): Unit = {
    // As pandas writes a column that has only None.
    val load = folder()
    writeParquet(load.dir.resolve("a.parquet"), "int32 v (UNKNOWN)", Map.empty)(identity)
    assertEquals(Loads.Loaded(StructType.fromDDL("v STRING"), Seq(Seq("null"))), load.run())
    load.onto("v DATE").gives("null")
  }

  @Test def wholeNumbersAndDoublesAreMixedIfNoValueChanges(): Unit = {
    parquet("1::BIGINT v", "2::DOUBLE v").gives("1", "2")
    parquet("1.5::DOUBLE v", "2::BIGINT v").gives("1.5", "2.0")
    val fraction = parquet("1::BIGINT v", "2.5::DOUBLE v")
    fraction.isRefused("1.parquet", "2.5", "DOUBLE", "--schema")
    fraction.schema("v DOUBLE").gives("1.0", "2.5")
    parquet("9007199254740993 v").onto("v DOUBLE").isRefused("9007199254740993")
    val time = "'2026-03-01 10:00:00'::TIMESTAMP_NS v"
    parquet(time, "2::DOUBLE v").isRefused("1.parquet", "nanoseconds")
    parquet(time).onto("v DOUBLE").isRefused("0.parquet")
  }

  @Test def durationsInOtherUnitsAreRefused(): Unit = {
    def durations(units: String*) = {
      val load = folder()
      for ((unit, i) <- units.zipWithIndex) {
        val note = s"""{"columns": [{"field_name": "v", "numpy_type": "timedelta64[$unit]"}]}"""
        writeParquet(load.dir.resolve(s"$i.parquet"), "int64 v", Map("pandas" -> note))(
          _.append("v", 5L)
        )
      }
      load
    }
    durations("ns", "us").isRefused("1.parquet", "in us", "in ns")
    val table = Some(durations("s", "s").run().columns)
    durations("s").copy(table = table).gives("5")
    durations("us").copy(table = table).isRefused("0.parquet", "earlier files")
  }

  @Test def parquetTypesThatSparkLacksBecomeText(): Unit = {
    val id = "1b4e28ba-2fa1-41d2-883f-0016d3cca427"
    val values = Seq(
      s"'$id'::UUID" -> id,
      "TIME '08:30:00'" -> "08:30:00",
      "TIME '17:45:01.000123'" -> "17:45:01.000123",
      "TIME '24:00:00'" -> "24:00:00",
      "INTERVAL '14 months 3 days 4.5 seconds'" -> "P14M3DT4.5S"
    )
    for ((value, text) <- values) {
      parquet(s"1 n, $value v", "2 n, 'x' v").gives(s"1|$text", "2|x")
      parquet(s"[{'a': $value, 'b': 1}, NULL] l, MAP {'k': $value} m")
        .gives(s"[{$text, 1}, null]|{k -> $text}")
      parquet(s"unnest([$value, NULL]) v FROM range(2)")
        .onto("v STRING")
        .gives(text, "null", text, "null")
      parquet(s"$value v").onto("v BIGINT").isRefused("0.parquet", "STRING")
    }
    parquet("1 n, NULL::UUID v").onto("n INT, v DATE").gives("1|null")
    parquet(s"{'a': '$id'::UUID, 'b': 1} v").schema("v STRUCT<b: BIGINT>").gives("{1}")
    parquet("1 n", s"2 n, '$id'::UUID v").option("mergeSchema=true").gives("1|null", s"2|$id")
  }

  @Test def jsonLinesMayFollowAByteOrderMark(): Unit = {
    // In UTF-16, these letters have the bytes of a line feed between them.
    val letters = "\u0a95\u4e00\u0a95"
    val lines = s"\ufeff{\"n\": 1, \"s\": \"$letters\"}\r\n\n{\"n\": 2, \"s\": {\"a\":1}}\n"
    for (order <- Seq("UTF-16LE", "UTF-16BE")) {
      def file(text: String) = folderOf("a.json" -> text.getBytes(order))
      file(lines).isRefused("--option encoding=UTF-16")
      file(lines).option("encoding=UTF-16").gives(s"1|$letters", "2|{\"a\":1}")
      file(lines + "{\"n\": \n").option("encoding=UTF-16").isRefused("a.json, line 4")
      file(lines + "{}{}").option("encoding=UTF-16").isRefused("a.json, line 4")
      file("\ufeff[\n{\"n\": 1}\n]").option("encoding=UTF-16").gives("1")
    }
  }

  @Test def aFolderWithoutAValueHasTheEmptyString(): Unit = {
    val names = Seq("k=/at=10:30", "k=7/at=", "k=__HIVE_DEFAULT_PARTITION__/at=x")
    val load = folder(names.map(name => s"$name/a.csv" -> "n\n1"): _*)
    load.gives("1|null|x", "1||10:30", "1|7|")
    load
      .copy(origin = Origin(s"${load.dir}/k="))
      .onto("n INT, k STRING, at STRING")
      .gives("1||10:30")
    load.onto("n INT, k INT, at STRING").isRefused("EMPTY_STRING")
    folder("k=/a.csv" -> "n\n1").schema("n INT, k BINARY").gives("1|")
    folder("k=/a.json" -> """{"n": 1}""", "k=x/a.json" -> """{"n": 2}""").gives("1|", "2|x")
    folder("k=/a.csv" -> "n,k\n1,\"\"\n").gives("1|")
    folder("k=/a.csv" -> "n,k\n1,x\n").isRefused("'x'")

    // Jobs prune by the folder's recorded path.
    val source = new SourceFinder(loads.spark, load.origin).find(None)
    val columns = DataTypeUtils.toAttributes(source.folderColumns)
    for (file <- source.files)
      assertEquals(
        file.partitionValues.toSeq(source.folderColumns).toList,
        FolderPaths.values(source.folderOf(file), columns).toList
      )
  }

  @Test def foldersThatAreEqualAsNumbersStayApart(): Unit = {
    def versions(all: String*) = folder(all.map(version => s"v=$version/a.csv" -> "n\n1"): _*)
    versions("1.1", "1.10").gives("1|1.1", "1|1.10")
    versions("1", "1.0").gives("1|1", "1|1.0")
    versions("1", "1.").gives("1|1", "1|1.")
    versions("1.10").gives("1|1.10")
    versions("1.0", "2", "2.5").gives("1|1.0", "1|2.0", "1|2.5")
    val appended = versions("1.10").onto("n INT, v DOUBLE")
    appended.isRefused("'1.10'", "--schema")
    appended.schema("n INT, v DOUBLE").gives("1|1.1")
  }

  @Test def aFileThatWouldBeMisreadOrPassedOverIsNamed(): Unit = {
    val hidden = folder("_a.csv" -> "1,2")
    for (name <- Seq("_a.csv", "_*.csv"))
      hidden
        .copy(origin = Origin(s"${hidden.dir}/$name"))
        .schema("a INT, b INT")
        .isRefused("_a.csv")
    folder("a.csv" -> "sep=;\na;b\n1;2").isRefused("a.csv", "separator")
    folder("a.json" -> "[\n {\n  \"a\": 1\n }\n]").isRefused("--option multiLine=true")
  }

  @Test def nanosecondsBecomeATimestampThatHoldsThem(): Unit = {
    val moment = "2026-03-01 10:00:00.123456"
    val (nanos, micros) = (s"1 id, '$moment'::TIMESTAMP_NS t", s"2 id, '$moment'::TIMESTAMP t")
    parquet(nanos, micros).isRefused("1.parquet", "--schema")
    parquet(nanos, micros).schema("id INT, t TIMESTAMP").gives(s"1|$moment", s"2|$moment")
    parquet(micros, nanos).gives(s"2|$moment", s"1|$moment")
    parquet(nanos, "2 id, NULL::TIMESTAMP_NS t")
      .onto("t TIMESTAMP_NTZ, id INT")
      .gives(s"$moment|1", "null|2")
    parquet(s"'${moment}789'::TIMESTAMP_NS t").onto("t TIMESTAMP").isRefused("0.parquet", "BIGINT")
  }

  @Test def nanosecondsInInt96OrInAFormatAreNotCut(): Unit = {
    def int96(nanos: Long) = {
      val load = folder()
      writeParquet(load.dir.resolve("a.parquet"), "int96 t", Map.empty)(
        _.append("t", new NanoTime(2461042, nanos))
      )
      load
    }
    int96(123456000).gives("2026-01-01 00:00:00.123456")
    int96(123456001).isRefused("a.parquet", "finer than microseconds", "--schema")
    int96(123456001).schema("t TIMESTAMP").gives("2026-01-01 00:00:00.123456")

    def text(fraction: String) = folder("a.csv" -> s"id,t\n1,01/02/2026 10:00:00.$fraction\n")
      .option("timestampFormat=dd/MM/yyyy HH:mm:ss.SSSSSSSSS")
    text("123456000").gives("1|2026-02-01 10:00:00.123456")
    text("123456001").gives("1|01/02/2026 10:00:00.123456001")
    text("1234561").onto("id INT, t TIMESTAMP").isRefused("1234561")
  }

  @Test def anObjectOrAnArrayInAColumnOfStringsKeepsItsText(): Unit =
    for (value <- Seq("{\"a\":1.10}", "[{\"id\":3}]"))
      folder("a.json" -> s"{\"v\":$value,\"id\":2}").schema("v STRING, id INT").gives(s"$value|2")

  @Test def halfACharacterInJsonIsRefused(): Unit = {
    def json(value: String) = folder("a.json" -> s"{\"v\": ${value.replace("%", "\\u")}}")
    json("\"%d83d%de9a\"").gives("🚚")
    json("\"cut %d83d\"").isRefused("line 1", "half of a character")
    json("[\"%de9a\"]").isRefused("half of a character")
    json("\"cut %d83d\"").option("mode=PERMISSIVE").gives("cut ?")
  }

  @Test def aFirstRowOfTextIsNotTakenForAHeader(): Unit = {
    val bySpark = "part-00000-1b4e28ba-2fa1-41d2-883f-0016d3cca427-c000.csv"
    val files = Seq(
      bySpark -> "Ada,Oslo\nBo,Rome",
      "a.csv" -> "Ada,Oslo\nBo,Oslo",
      "a.csv" -> "02134,Boston\n02139,Cambridge",
      "a.csv" -> "1,Oslo"
    )
    for (file <- files) {
      folder(file).isRefused("--option header=false")
      folder(file).option("header=false").gives(file._2.replace(',', '|').split('\n').toSeq: _*)
    }
    folder("a.csv" -> "name,city\nAda,Oslo").gives("Ada|Oslo")
    folder(bySpark -> "id,city\n1,Oslo").gives("1|Oslo")
  }

  @Test def aFirstLineIsAHeaderOnlyIfSomethingShowsIt(): Unit = {
    val people = "ann,oslo\nbob,bergen\ncat,tromso"
    for (
      text <- Seq(people, "ann", "ann,NA\nbob,5", "name,text\ncity,code", "oslo,city\nvoss,town")
    )
      folder("a.csv" -> text).isRefused("--option header=false")
    folder("day=1/a.csv" -> people, "day=2/a.csv" -> people).isRefused("--option header=false")
    folder("a.csv" -> people).option("header=true").gives("bob|bergen", "cat|tromso")
    folder("a.csv" -> "firstName,Country Code\nAda,NO").gives("Ada|NO")
    folder("a.csv" -> "who,kg\nAda,5").option("inferSchema=false").gives("Ada|5")
    folder("a.csv" -> "name,city\nAda,Oslo")
      .schema("who STRING, place STRING")
      .isRefused("--option header=true")
  }

  @Test def oneOddValueDoesNotMakeARowAHeader(): Unit = {
    val odd = Seq("inf", "<NA>", "#DIV/0!").map(value => s"ann,$value\nbob,2.5") ++
      Seq("ann,NaT\nbob,2026-03-08", "1,2026-03-08,A17\n2,2026-03-09,18")
    for (text <- odd) folder("a.csv" -> text).isRefused("--option header=false")
    folder("a.csv" -> "id,2025,2026\n1,5,6").gives("1|5|6")
  }

  @Test def aHeaderIsTakenUnaskedOnlyOnStrongEvidence(): Unit = {
    for (text <- Seq("A17,x\n18,y\n19,z", "1st,B2\n2,3", "pending,Oslo\n18,Rome\n19,Oslo"))
      folder("a.csv" -> text).isRefused(text.takeWhile(_ != ','), "--option header=false")
    for (header <- Seq("bay,who", "q1,name", "_c0,_c1", "Weight (kg),Who"))
      folder("a.csv" -> s"$header\n18,y\n19,z").gives("18|y", "19|z")
  }

  @Test def aTitleIsNamedAsTheCause(): Unit = {
    for (title <- Seq("Weekly report,,\n,,", "Weekly report\nby Ada"))
      folder("a.csv" -> s"$title\nid,city,kg\n1,Oslo,2")
        .isRefused("a title, 'Weekly report', above its header 'id, city, kg'")
  }

  @Test def spacesAroundHeadingsLoadLikeTheCleanFile(): Unit = {
    val clean = folder("a.csv" -> "id,city,due\n1,\"Oslo, NO\",2026-03-01\n2,Rome,\n").run()
    for (
      text <- Seq(
        " id , city,due \n1,\"Oslo, NO\",2026-03-01\n2,Rome,\n",
        "id, city, due\n1, \"Oslo, NO\", 2026-03-01\n2, Rome, \n",
        "id, city, due\n1,\"Oslo, NO\", 2026-03-01\n2, Rome, \n",
        "id ; city ; due\n1 ; Oslo, NO ; 2026-03-01\n2 ; Rome ;\n"
      )
    ) {
      assertEquals(clean, folder("a.csv" -> text).run())
      assertEquals(clean, folder("a.csv" -> text).onto(clean.columns.toDDL).run())
    }
    val mixed = folder("a.csv" -> "id, note\n1, indented\n2,plain\n")
    mixed.isRefused("spaces around its heading 'note'", "ignoreLeadingWhiteSpace=true")
    mixed.option("ignoreLeadingWhiteSpace=true").gives("1|indented", "2|plain")
    mixed.option("ignoreLeadingWhiteSpace=false").gives("1| indented", "2|plain")
    mixed.onto("id INT, ` note` STRING").gives("1| indented", "2|plain")
  }

  @Test def aValuesOwnIndentationIsNotTakenForLayout(): Unit = {
    folder("a.csv" -> "id, note\n1, top\n2,   below\n")
      .isRefused("spaces around its heading 'note'", "ignoreLeadingWhiteSpace=true")
    folder("a.csv" -> "city   , kg\nOslo   ,  5\nBergen , 12\n").gives("Oslo|5", "Bergen|12")
  }

  @Test def aRowOfNullValuesIsNotAnEmptyRow(): Unit =
    for (multiLine <- Seq(false, true))
      folder("a.csv" -> "id,note\n1,x\nNA,NA\n,\n,NA\n2,\n")
        .option("nullValue=NA")
        .option(s"multiLine=$multiLine")
        .option("carpool.csv.skip-empty-rows=true")
        .gives("1|x", "null|null", "null|null", "2|null")

  @Test def aRowOfOnlySeparatorsIsAskedAbout(): Unit = {
    val skip = "carpool.csv.skip-empty-rows"
    for (row <- Seq(",", "\"\",\"\"")) {
      val file = folder("day=1/a.csv" -> s"id,kg\n1,\n$row\n,2\n$row\n")
      file.isRefused("a.csv, line 3", s"--option $skip=true")
      file.option(s"$skip=true").gives("1|null|1", "null|2|1")
      file.option(s"$skip=false").gives("1|null|1", "null|null|1", "null|2|1", "null|null|1")
    }
    folder("day=1/a.csv" -> "id,day\n2,1\n,1\n,\n").option(s"$skip=true").gives("2|1", "null|1")
    folder("a.csv" -> ",\nid,kg\n1,2\n").isRefused("begins with a line that has only separators")
    folder(s"part-00000-${java.util.UUID.randomUUID}-c000.csv" -> "id,kg\n1,2\n,\n")
      .gives("1|2", "null|null")
  }

  @Test def aRowOfUnitsIsNamedAsTheCause(): Unit = {
    for (
      units <- Seq(";;kg", "no.;text;[1000 t]", ";;m2", ";;-");
      option <- Seq("sep=;", "header=true")
    )
      folder("a.csv" -> s"id;city;size\n$units\n1;Oslo;2,5\n2;Rome;3\n")
        .option(option)
        .isRefused("a.csv", "a row of units")
    for (first <- Seq("A17", "n/a"))
      folder("a.csv" -> s"name,code\nAnn,$first\nBob,18\n").gives(s"Ann|$first", "Bob|18")
    folder("a.csv" -> "id,size\n1,XL\n2,42\n").gives("1|XL", "2|42")
  }

  @Test def decimalCommasAreNumbersOnceTheirLocaleIsGiven(): Unit = {
    val file = folder("a.csv" -> "bay;euros;lanes\nx;7,25;1,2\ny;-1.234,5;1,2,3\nz;8;\n")
    file.isRefused("the column euros", "'7,25'", "--option locale=de")
    file.option("locale=de").gives("x|7.25|1,2", "y|-1234.50|1,2,3", "z|8.00|null")
    val spaced = folder("a.csv" -> "bay;euros\nx;7,25\ny;1\u00a0234,5\n")
    spaced.option("locale=de").isRefused("--option locale=pl")
    spaced.option("locale=pl").gives("x|7.25", "y|1234.50")
  }

  @Test def codesWithPointsAreNoNumbersInAnyLocale(): Unit = {
    def german(codes: String*) =
      folder("a.csv" -> codes.map(_ + ";1,5\n").mkString("article;kg\n", "", ""))
        .option("locale=de")
    german("10.20.300", "1.020.300").gives("10.20.300|1.5", "1.020.300|1.5")
    german("192.168.100.200", "172.116.254.100").isRefused("article", "codes", "--schema")
    german("980", "2.500", "1.020.300").gives("980|1.5", "2500|1.5", "1020300|1.5")
    val lakhs = folder("a.csv" -> "n,rupees\n1,\"12,34,567.5\"\n")
    lakhs.schema("n INT, rupees DECIMAL(10,1)").gives("1|1234567.5")
  }

  @Test def aHeaderIsNotTakenForARowOfStrings(): Unit = {
    def renamed(text: String) = folder("a.csv" -> text).schema("a STRING, b STRING")
    for (text <- Seq("bay,who\n18,ann", "from,to\nann,bob", "from,to", "who,2026\nann,5"))
      renamed(text).isRefused("--option header=true")
    renamed("17,ann\n18,bob").gives("17|ann", "18|bob")
    renamed("ann,Oslo\nbob,Oslo").gives("ann|Oslo", "bob|Oslo")
    renamed("ann,ann@example.org").gives("ann|ann@example.org")
    renamed("ann,bob").option("header=false").gives("ann|bob")
  }

  @Test def aLineThatBeginsEveryFileIsNotTakenForARow(): Unit = {
    val mail = folder("a.csv" -> "from,to\nann,bob", "b.csv" -> "from,to\ncat,dan")
      .schema("sender STRING, receiver STRING")
    mail.isRefused("--option header=true")
    mail.option("header=true").gives("ann|bob", "cat|dan")
  }

  @Test def nanosecondsAreNotAppendedToPlainNumbers(): Unit = {
    def recordOf(load: Load) = {
      val source = new SourceFinder(loads.spark, load.origin).find(None)
      source.record(Using.resource(new Workers(1))(Survey.of(source, _)).slices)
    }
    val times = parquet("'2026-03-01 10:00:00'::TIMESTAMP_NS v")
    val incoming = times.onto("v BIGINT").run().columns
    def appendAfter(earlier: SourceFiles) =
      ParquetSource.requireNoNewNanoseconds(Seq(earlier), incoming)

    val plain = recordOf(parquet("1772359200::BIGINT v"))
    assertThrows(classOf[UserError], () => appendAfter(plain))
    appendAfter(recordOf(times))
    // Before units were noted, a load of such times left this record.
    val (columns, none) = (plain.schemaJson, java.util.Map.of[String, String]())
    appendAfter(
      new SourceFiles("parquet", none, null, columns, columns, plain.folderColumns, plain.files)
    )
  }

  @Test def oneFilesQuotingDoesNotChangeAnothersValues(): Unit = {
    val usual = "id,note\n1,\"a 5\"\" pipe\"\r\n2,\"\\\\depot\\scans\"\r\n3,ok\r\n"
    folder("a.csv" -> usual).gives("1|a 5\" pipe", "2|\\\\depot\\scans", "3|ok")
    folder("a.csv" -> usual, "b.csv" -> "id,note\n8,\"say \\\"hi\\\"\"\n")
      .isRefused("a.csv", "b.csv")
    folder("a.csv" -> usual, "b.csv" -> "id,note\n8,\"two\nlines\"\n").isRefused("a.csv")

    val either = folder("a.csv" -> "id,note\n1,\"c:\\\\x, y\"\n")
    either.isRefused("--option escape=")
    either.option("escape=\\").gives("1|c:\\x, y")
    folder("a.csv" -> "id,note\n1,\"a \"b\", c\"\n").isRefused("a.csv, line 2")
    folder("a.csv" -> "a,b\nx,\"y\nz,w\"\n").option("multiLine=false").isRefused("a.csv, line 2")
    folder("a.csv" -> "\"Parcel\nNo\";state\r\n1;ok\r\n").gives("1|ok")
  }

  @Test def aQuotedValueKeepsItsNulCharacters(): Unit =
    folder("a.csv" -> "id,note\n1,\"wet\u0000\"\n2,\"a\"\"\"\"b\u0000c\"\n")
      .gives("1|wet\u0000", "2|a\"\"b\u0000c")

  @Test def aRowOfNullsIsNotTakenForAnEmptyLine(): Unit = {
    val tabs = folder("a.tsv" -> "a\tb\n\t\n1\t2\n")
    tabs.option("carpool.csv.skip-empty-rows=false").gives("null|null", "1|2")
    val single = folder("a.csv" -> "a\n1\n\n2\n\n")
    single.isRefused("a.csv, line 3", "mode=DROPMALFORMED")
    single.option("mode=DROPMALFORMED").gives("1", "2")
  }

  @Test def emptyLinesMayBeTheNullsOfOneColumn(): Unit = {
    val keep = "carpool.csv.empty-lines-are-nulls=true"
    for (text <- Seq("grams\n5\n\n7\n", "grams\n5\n7\n\n", "\n5\n7\n")) {
      val file = folder("a.csv" -> text).schema("grams INT")
      file.isRefused(s"--option $keep")
      file.option(keep.replace("true", "false")).gives("5", "7")
    }
    val random = new Random(1)
    for (ending <- Seq("\n", "\r\n"); header <- Seq(Seq("grams"), Nil); size <- 1 to 6) {
      val lines = Seq.fill(size)(if (random.nextBoolean()) "" else "5")
      val file = folder("a.csv" -> (header ++ lines).map(_ + ending).mkString)
      val load = file.option(keep).option(s"header=${header.nonEmpty}").schema("grams INT")
      load.gives(lines.map(line => if (line.isEmpty) "null" else line): _*)
    }
    val days = folder("day=1/a.csv" -> "grams\n\n5\n\n", "day=2/a.csv" -> "grams\n\n7").option(keep)
    days.gives("null|1", "5|1", "null|1", "null|2", "7|2")
    assertEquals("grams INT,day INT", days.run().columns.toDDL)
    folder("a.csv" -> "note\n\"a\n\nb\"\n\n \nNA\n")
      .option(keep)
      .option("nullValue=NA")
      .gives("a\n\nb", "null", " ", "null")
    folder("a.csv" -> "a\n1\n\nx\n").option(keep).onto("a INT").isRefused("line 4")
    folder("a.csv" -> "\na\n1\n").option(keep).isRefused("a.csv, line 1")
    folder("a.csv" -> "a,b\n\n1,2\n").option(keep).isRefused("one column")
    days.option("multiLine=false").isRefused("multiLine=false")
  }

  @Test def rowsAreNotJoinedWhereLineEndingsChange(): Unit = {
    val rows = "note\r\none\ntwo\r\n"
    folder("a.csv" -> rows).gives("one", "two")
    folder("a.csv" -> s"$rows\"three\nlines\"\r\n").isRefused("a.csv", "line endings")
    folder("a.csv" -> "\"a\r\nb\"\none\ntwo\n").option("header=false").gives("a\r\nb", "one", "two")
  }

  @Test def aDecimalCommaNeedsItsLocale(): Unit = {
    val columns = "n INT, euros DECIMAL(10,3)"
    def csv(separator: String, amount: String) =
      folder("a.csv" -> s"n${separator}euros\n1$separator\"$amount\"\n").schema(columns)
    csv(";", "7,25").isRefused("'7,25'", "--option locale=de")
    csv(";", "7,250").isRefused("--option locale=de")
    csv(",", "7,25").isRefused("--option locale=de")
    csv(",", "1,234.5").gives("1|1234.500")
    csv(";", "1.007,25").option("locale=de").gives("1|1007.250")
    csv(";", "12.5").option("locale=de").isRefused("'12.5'")
    folder("a.csv" -> "n;euros\n1;7,25\n").onto(columns).isRefused("--option locale=de")
    folder("a.json" -> """{"euros": "7,25"}""").onto(columns).isRefused("--option locale=de")
  }

  @Test def aFolderDoesNotReplaceAFilesOwnValues(): Unit = {
    val day = "date=2026-03-08"
    def csv(date: String) = folder(s"$day/a.csv" -> s"id,Date,n\n1,$date,2\n")
    val late = csv("2026-03-07")
    late.isRefused("a.csv", "'2026-03-07'", "--option recursiveFileLookup=true")
    val alone = late.copy(origin = Origin(s"${late.dir}/$day/a.csv"))
    alone.isRefused("'2026-03-07'")
    alone.option("recursiveFileLookup=true").gives("1|2026-03-07|2")
    csv("2026-03-08 17:45:00").isRefused("17:45")
    val table = "id INT, date DATE, n INT"
    late.onto(table).isRefused("'2026-03-07'")
    for (
      load <- Seq(csv("2026-03-08"), csv("2026-03-08").onto(table), csv("2026-03-08").schema(table))
    )
      load.gives("1|2026-03-08|2")
    folder(s"$day/a.csv" -> "id,date\n1,2026-03-08,more\n").isRefused("line 2")

    folder("day=1/a.json" -> """{"day": 9, "n": 1}""").isRefused("'9'")
    folder("day=1/a.json" -> """{"Day": 9, "n": 1}""").onto("n INT, day INT").isRefused("'9'")
    folder("value=a/a.txt" -> "line").isRefused("'line'")
    val months = folder()
    loads.exported(months.dir.resolve("month=03/a.parquet"), "SELECT 1 n, 3 AS month")
    months.gives("1|03")
    loads.exported(months.dir.resolve("month=04/a.parquet"), "SELECT 1 n, 5 AS month")
    months.isRefused("month=04", "'5'")
  }

  @Test def aMisspeltOptionIsRefused(): Unit = {
    val file = folder("a.csv" -> "id,city\n1,Oslo\n2,Rome,Italy\n")
    file.option("mode=DROP_MALFORMED").isRefused("DROP_MALFORMED", "DROPMALFORMED")
    file.option("mode=dropMalformed").gives("1|Oslo")
    val sound = folder("a.csv" -> "id,city\n1,NA\n")
    sound.option("nullValues=NA").isRefused("nullValues")
    sound.option("locale=de_DE").isRefused("de_DE")
    sound.option("encoding=ansi").isRefused("ansi")
    sound.option("NULLVALUE=NA").gives("1|null")
    parquet("1 n").option("mergeSchemas=true").isRefused("mergeSchemas")
  }

  private case class Load(dir: Path, origin: Origin, table: Option[StructType] = None) {
    def option(setting: String): Load = {
      val (key, value) = setting.span(_ != '=')
      copy(origin = origin.copy(options = origin.options + (key -> value.tail)))
    }

    def schema(ddl: String): Load = copy(origin = origin.copy(schema = Some(ddl)))

    def onto(ddl: String): Load = copy(table = Some(StructType.fromDDL(ddl)))

    def run(): Loads.Loaded = loads(origin, table)

    def gives(lines: String*): Unit = assertEquals(lines.toList, run().lines.toList)

    def isRefused(words: String*): Unit = {
      val message = assertThrows(classOf[UserError], () => run()).getMessage
      assertThat(message).hasLineCount(1)
      assertThat(message).contains(words: _*)
    }
  }

  private def folder(files: (String, String)*): Load =
    folderOf(files.map { case (name, text) => name -> text.getBytes(UTF_8) }: _*)

  private def folderOf(files: (String, Array[Byte])*): Load = {
    val dir = Files.createDirectory(root.resolve(s"t${counter.next()}"))
    for ((name, bytes) <- files) loads.write(dir.resolve(name), bytes)
    Load(dir, Origin(s"$dir"))
  }

  /** A file of one row and one column, with these notes in its footer. */
  private def writeParquet(file: Path, column: String, notes: Map[String, String])(
      fill: Group => Group
  ): Unit = {
    val columns = MessageTypeParser.parseMessageType(s"message m { optional $column; }")
    val writer = ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(columns)
    Using.resource(writer.withExtraMetaData(notes.asJava).build())(
      _.write(fill(new SimpleGroup(columns)))
    )
  }

  /** Files of one row each, with these lists of columns in DuckDB's SQL. */
  private def parquet(rows: String*): Load = {
    val load = folder()
    for ((row, i) <- rows.zipWithIndex)
      loads.exported(load.dir.resolve(s"$i.parquet"), s"SELECT $row")
    load
  }
}
