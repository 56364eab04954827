package carpool.spark.kept

import java.nio.file.Files

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Random

import carpool.metadata.index.Routing
import carpool.metadata.jobs.JobRecord
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

/**
 * An index gets a slice with each of many small appends, and a seed draws the job that follows it.
 * `-Dnights.seed=7 -Dnights.count=400` tries other histories.
 */
class ManyAppendsTest extends NightAfterNight {
  private val random = new Random(java.lang.Long.getLong("nights.seed", 1L).longValue)
  private val appends = Integer.getInteger("nights.count", 200).toInt

  /** A node then shares and divides its runs as if they outgrew its memory. */
  private val MemoryLimits = Seq("carpool.sweep.min.bytes", "carpool.share.bytes")

  /** The day and the parcel of each row. */
  private val rows = mutable.Buffer.empty[(Int, Int)]
  private val reached = mutable.Set.empty[String]
  private var days = 0

  @Test def everyJobHasTheTablesRows(): Unit = local.withDriver() { driver =>
    driver.serve()
    append()
    val (key, columns) = (Seq("parcel").asJava, Seq("id", "parcel", "day").asJava)
    local.pool.indexes.declare("log", key, Routing.hash(2), columns, System.currentTimeMillis)
    for (night <- 1 to appends) {
      append()
      if (night == appends - 10) { againWhileANodeIsAway(); append() }
      val isShort = random.nextInt(8) == 0
      if (isShort) MemoryLimits.foreach(System.setProperty(_, "1"))
      try if (check(firstDay = random.nextInt(4)) > 0 && isShort) reached += "too little memory"
      finally MemoryLimits.foreach(System.clearProperty)
    }
    append()
    check(firstDay = 0)
    val all = Set("a slice that a filter cuts", "slices joined", "too little memory", "a node away")
    assertEquals(all, reached)
  }

  /** Its two days are small enough to share a slice. */
  private def append(): Unit = {
    val source = root.resolve("log")
    for (day <- days to days + 1) {
      val parcels = Seq.fill(150 + random.nextInt(50))(random.nextInt(1 + random.nextInt(500)))
      val lines = parcels.zipWithIndex.map { case (parcel, at) => s"${rows.size + at},$parcel" }
      val folder = Files.createDirectories(source.resolve(s"day=$day"))
      Files.write(folder.resolve("rows.csv"), ("id,parcel" +: lines).asJava)
      rows ++= parcels.map(day -> _)
    }
    local.load("log", source.resolve(s"day={$days,${days + 1}}"), "--append")
    days += 2
  }

  /** The node has its old runs afterwards, as if it had been paused. */
  private def againWhileANodeIsAway(): Unit = {
    val old = runFiles(Some(1)).map(file => file -> Files.readAllBytes(file))
    assertEquals(0, check(firstDay = 1, again = true))
    if (!old.forall(it => Files.exists(it._1))) reached += "a node away"
    local.nodes.restartNode(1, () => for ((file, bytes) <- old) Files.write(file, bytes))
  }

  /** Runs a job on the days from this one on, and gives the number of chunks that it reused. */
  private def check(firstDay: Int, again: Boolean = false): Int = {
    val stops = "SELECT id, row_number() OVER (PARTITION BY parcel ORDER BY id) AS stop " +
      s"FROM log WHERE day >= $firstDay"
    local.submit(
      again,
      Seq("stops" -> s"SELECT count(*) AS n, sum(id) AS ids, sum(stop) AS stops FROM ($stops)")
    )
    val done = local.awaitEnd("stops")
    assertEquals(JobRecord.State.COMPLETE, done.state, done.error)
    val ids = rows.indices.filter(rows(_)._1 >= firstDay)
    val counts = ids.groupBy(rows(_)._2).values.map(_.size.toLong)
    val expected = s"${ids.size},${ids.map(_.toLong).sum},${counts.map(n => n * (n + 1) / 2).sum}"
    assertEquals(Seq(expected), local.rowsOf(done.output), s"with $days days, from day $firstDay")

    val read = done.stages.asScala.flatMap(it => Option(it.keptRuns)).filter(_.index != null).head
    if (read.chunks > days - firstDay) reached += "a slice that a filter cuts"
    if (!again && days > 200 && 2 * read.reusedChunks < read.chunks) reached += "slices joined"
    read.reusedChunks
  }
}
