package carpool.spark.load

import java.nio.file.{Files, Path}
import java.nio.file.attribute.FileTime
import java.time.Instant
import java.util.UUID

import scala.jdk.CollectionConverters._
import scala.util.Using

import com.fasterxml.jackson.databind.node.ObjectNode
import org.apache.commons.io.FileUtils
import org.apache.hadoop.fs.{Path => HadoopPath}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, BeforeAll, BeforeEach, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.io.TempDir

import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.common.{Json, UserError}
import carpool.spark.load.source.Source
import carpool.spark.plan.Snapshot
import carpool.spark.process.Progress

/** For tests that change CSV files of ids in a folder, and load them into the table `t`. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SourceChanges {
  protected var commands: LoadCommands = _
  protected var dir: Path = _

  @BeforeAll def start(@TempDir poolDir: Path): Unit = commands = new LoadCommands(poolDir)

  @BeforeEach def startAfresh(@TempDir folder: Path): Unit = {
    dir = folder
    commands.pool.catalog.drop("t")
  }

  @AfterAll def stop(): Unit = commands.close()

  protected def table: Table = commands.table("t")

  protected def segments: Seq[Segment] = table.segments.asScala.toSeq

  protected def write(name: String, ids: Int*): Unit =
    commands.loads.write(
      dir.resolve(name),
      ("id" +: ids.map(_.toString)).mkString("", "\n", "\n").getBytes
    )

  protected def setAge(name: String, hours: Int): Unit =
    Files.setLastModifiedTime(
      dir.resolve(name),
      FileTime.from(Instant.now.minusSeconds(3600L * hours))
    )

  protected def delete(name: String): Unit = FileUtils.forceDelete(dir.resolve(name).toFile)

  protected def move(from: String, to: String): Unit =
    Files.move(dir.resolve(from), dir.resolve(to))

  protected def copy(from: String, to: String): Unit =
    FileUtils.copyDirectory(dir.resolve(from).toFile, dir.resolve(to).toFile)

  protected def append(name: String, options: String*): String =
    commands.load("t", s"$dir/$name", "--append" +: options: _*)

  protected def sync(name: String, options: String*): String =
    commands.load("t", s"$dir/$name", "--sync" +: options: _*)

  /** Adds rows as a program's INSERT does, with no record of their partitions. */
  protected def insert(query: String): Unit = {
    val file =
      commands.loads.exported(Files.createTempDirectory(dir, "saved").resolve("0.parquet"), query)
    val request = LoadRequest(dir, "t", "", append = true)
    val source = Source.ofParquet(
      commands.loads.spark,
      Seq(new HadoopPath(file.toUri)),
      new Snapshot(table).schema
    )
    new TableLoad(
      request,
      commands.pool,
      commands.pool.catalog,
      commands.workers,
      new Progress(None)
    ).run(source)
  }

  protected def rewriteRecord(change: ObjectNode => Unit): Unit = {
    val json = Json.MAPPER.valueToTree[ObjectNode](table)
    change(json)
    val catalog = commands.pool.catalog
    Using.resource(catalog.lease)(
      catalog.edit(table, _ => Json.MAPPER.treeToValue(json, classOf[Table]), _)
    )
  }

  /** Replaces a folder by a copy of it, as a job does that writes all of its output again. */
  protected def makeAnew(name: String): Unit = {
    copy(name, "anew")
    move(name, s"old-${UUID.randomUUID}")
    move("anew", name)
  }

  /** Makes the table's record say that another machine has read the first of its folders. */
  protected def asIfReadOnAnotherHost(): Unit = rewriteRecord { json =>
    json.withObject("/history/roots/0").put("host", "another").putArray("names").add(1L)
  }

  protected def assertIds(ids: Int*): Unit =
    assertEquals(ids.sorted, commands.firstColumn("t").sorted)

  /** The command must also leave the table as it was. */
  protected def assertRefused(command: => Any, words: String*): Unit = {
    val before = table
    val refusal = assertThrows(classOf[UserError], () => command)
    assertThat(refusal.getMessage).contains(words: _*)
    assertEquals(before, table)
  }
}
