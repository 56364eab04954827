package carpool.spark.kept

import java.nio.file.{Files, Path}
import java.sql.DriverManager
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.metadata.jobs.JobRecord
import carpool.node.TwoNodes
import carpool.shuffle.worker.storage.{Folders, RunStore}
import carpool.spark.driver.{InProcessDriver, InProcessPool, LocalTaskLauncher}
import carpool.spark.load.LoadCommands
import carpool.spark.scratch.Damage
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.io.TempDir

/**
 * The real runner, nodes and shuffle run night after night. Every output is compared with DuckDB's
 * rows, and with the bytes of the reference, which knows nothing of runs.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KeptRunsTest {
  private var root: Path = _
  private var local: InProcessPool = _
  private val duckDb = DriverManager.getConnection("jdbc:duckdb:")

  @BeforeAll def start(@TempDir dir: Path): Unit = {
    System.setProperty("carpool.kept.min.bytes", "0")
    root = dir
    local = new InProcessPool(dir)
  }

  @AfterAll def stop(): Unit = {
    System.clearProperty("carpool.kept.min.bytes")
    local.close()
    duckDb.close()
  }

  @Test def fourteenNightsAreRightAndShuffleOnlyWhatIsNew(): Unit = local.withDriver() { driver =>
    driver.serve()
    val log = new Log("scans", days = 8)
    loadHubs("'a'")
    var (since, least, zone) = (1, 0, "UTC")
    def jobs = Seq(
      "gaps" -> s"SELECT parcel, ts - lag(ts) OVER (PARTITION BY parcel ORDER BY ts) + $least AS gap FROM scans",
      "latest" -> "SELECT parcel, note FROM (SELECT *, row_number() OVER (PARTITION BY parcel ORDER BY ts DESC) AS n FROM scans) WHERE n = 1",
      "recent" -> s"SELECT hub, count(*) AS n, max(note) AS last FROM scans WHERE day >= $since GROUP BY hub",
      "named" -> "SELECT name, ts, rank() OVER (PARTITION BY name ORDER BY ts) AS n FROM scans JOIN hubs USING (hub)",
      "spread" -> s"SET TIME ZONE '$zone'; SELECT /*+ REPARTITION(note) */ note, ts FROM scans WHERE ts % 7 > $least"
    )
    def isIncremental(done: Map[String, JobRecord], but: String*): Unit =
      for ((name, record) <- done if !Set("gaps", "latest")(name) || but.isEmpty) {
        val (run, reused) = tableMaps(record)
        if (but.contains(name)) assertEquals(0L, reused, name)
        else assertTrue(reused > 1.5 * run, s"$name mapped $run chunks, and reused $reused")
      }
    def night() = {
      log.addDay()
      since += 1
      run(driver, jobs)
    }

    assertEquals(Set(0L), run(driver, jobs).values.map(tableMaps(_)._2).toSet)
    isIncremental(night())
    log.restate(day = 5)
    isIncremental(night())
    log.dropDay(1)
    isIncremental(night())
    loadHubs("'b'")
    isIncremental(night(), but = "named")
    least = 1
    isIncremental(night(), but = "spread")
    zone = "Asia/Tokyo"
    isIncremental(night(), but = "spread")
    runFiles().zipWithIndex.foreach { case (file, index) =>
      if (index % 23 == 0) Damage.All(index % 2).strike(file)
    }
    assertTrue(night().values.exists(remakes(_) > 0), "no damage was found")
    runFiles(node = Some(1)).foreach(Files.delete)
    assertTrue(night().values.exists(remakes(_) > 0), "no loss was found")
    val bytes = for (day <- 2 to 6) yield {
      log.dropDay(day)
      val done = night()
      isIncremental(done)
      assertEquals(Set(0), done.values.map(remakes).toSet)
      runFiles().map(Files.size).sum
    }
    assertTrue(bytes.last < 1.15 * bytes.head, s"the disks' use does not level off: $bytes")
    assertEquals(Set(0L), run(driver, jobs, again = true).values.map(tableMaps(_)._2).toSet)
  }

  @Test def aJobOnAnUnchangedTableMapsNoChunk(): Unit = local.withDriver() { driver =>
    driver.serve()
    new Log("same", days = 3)
    def job(offset: Int) =
      Seq(
        "edited" -> s"SELECT lag(ts, $offset) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM same"
      )
    run(driver, job(1))
    val edited = run(driver, job(2))("edited")
    assertEquals(chunks("same"), edited.figures.mapsReused)
    assertEquals(chunks("same"), edited.stages.get(0).keptRuns.reusedChunks.toLong)
  }

  @Test def theNextDriverMapsNothingAgainThoughSomeRunsAreKeptAndOthersLost(): Unit = {
    val log = new Log("resumed", days = 4)
    val query = "SELECT lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM resumed"
    val jobs = Seq("resumed" -> query, "stuck" -> query.replace("lag", "lead"))
    local.withDriver() { driver => driver.serve(); run(driver, jobs) }
    log.addDay()
    val before = runFiles()
    local.withDriver(new LocalTaskLauncher(_.startsWith("job=stuck "))) { lost =>
      lost.serve()
      local.submit(jobs: _*)
      local.awaitEnd("resumed")
    }
    Files.delete(runFiles().diff(before).head)
    local.withDriver() { next =>
      next.serve()
      check(local.awaitEnd("stuck"))
      assertEquals(0L, local.record("stuck").figures.mapsRun)
    }
  }

  @Test def aLateReaderThatNeedsTheOrderOfTheChunksGetsIt(): Unit = {
    val log = new Log("late", days = 3)
    val rows = "(SELECT /*+ REPARTITION(parcel) */ parcel, ts FROM late)"
    val sorted =
      "sorted" -> s"SELECT parcel, lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM $rows"
    local.withDriver() { driver => driver.serve(); run(driver, Seq(sorted)) }
    log.addDay()
    val tasks = new LocalTaskLauncher(title =>
      title.startsWith("job=sorted ") && title.contains("to files")
    )
    local.withDriver(tasks) { driver =>
      driver.serve()
      local.submit(sorted)
      TwoNodes.await(() => tasks.titles.exists(_.contains("to files")))
      local.submit("unsorted" -> s"SELECT * FROM $rows")
      val done = local.awaitEnd("unsorted")
      check(done)
      assertEquals((2, 1), (done.stages.get(0).sharedBy, remakes(done)))
    }
    local.withDriver() { driver => driver.serve(); check(local.awaitEnd("sorted")) }
  }

  /** The table has enough rows for shares of several partitions, and the node divides them whole. */
  @Test def shufflingOnePartitionAgainKeepsNoEmptyRunsForTheOthersOfItsShare(): Unit = {
    val file = root.resolve("wide.parquet")
    val columns = "(hash(range) >> 1)::BIGINT AS id, (hash(-range) % 50000)::INT AS parcel"
    sql(s"CREATE TABLE wide AS SELECT $columns FROM range(1100000)")
    sql(s"COPY wide TO '$file'")
    local.load("wide", file, "--chunk-bytes", "64000")
    def job(least: Int) = Seq(
      "wide" -> s"""SET spark.sql.shuffle.partitions = 32; SET spark.carpool.hotKeys.minRows = 99999999;
        SELECT count(*) AS n, max(x) AS most
        FROM (SELECT lag(id) OVER (PARTITION BY parcel ORDER BY id) AS x FROM wide) WHERE x > $least"""
    )
    val before = runFiles()
    def own = runFiles().diff(before)
    val seen = ConcurrentHashMap.newKeySet[String]
    // The other runs are lost just after the shuffle of the first one's partition has been planned.
    val tasks = new LocalTaskLauncher({ title =>
      if (title.contains("(wide to hash") && seen.add(title) && seen.size == 3)
        own.foreach(Files.delete)
      false
    })
    System.setProperty("carpool.share.bytes", "1")
    try
      local.withDriver(tasks) { driver =>
        driver.serve()
        run(driver, job(1))
        Files.delete(own.head)
        assertTrue(remakes(run(driver, job(2))("wide")) > 1)
      }
    finally System.clearProperty("carpool.share.bytes")
  }

  /** A table with a folder for each day, whose source files stay equal to it. */
  private final class Log(table: String, days: Int) {
    private val source = root.resolve(table)
    private val random = new Random(1)
    private var last = days
    private var nextTime = 0

    (1 to days).foreach(write)
    sync()
    sql(s"CREATE VIEW $table AS FROM read_csv('$source/*/*.csv')")

    def addDay(): Unit = {
      last += 1
      write(last)
      local.load(table, source, "--append", "--chunk-bytes", "8000")
    }

    def restate(day: Int): Unit = {
      write(day)
      sync()
    }

    def dropDay(day: Int): Unit = {
      LoadCommands.drop(local.pool, table, s"day=$day")
      Folders.delete(source.resolve(s"day=$day"))
    }

    private def sync() = local.load(table, source, "--sync", "--chunk-bytes", "8000")

    /** A few parcels have most of the rows. */
    private def write(day: Int): Unit = {
      val lines = Seq.fill(3000) {
        nextTime += 1 + random.nextInt(9)
        val parcel = random.nextInt(1 + random.nextInt(1 + random.nextInt(2000)))
        s"$parcel,$nextTime,${random.nextInt(12)},note ${random.nextInt(300)}"
      }
      val folder = Files.createDirectories(source.resolve(s"day=$day"))
      Files.write(folder.resolve("rows.csv"), ("parcel,ts,hub,note" +: lines).asJava)
    }
  }

  private def loadHubs(prefix: String): Unit = {
    val file = root.resolve("hubs.csv")
    sql(
      s"CREATE OR REPLACE TABLE hubs AS SELECT range AS hub, $prefix || range % 5 AS name FROM range(12)"
    )
    sql(s"COPY hubs TO '$file'")
    local.pool.catalog.table("hubs").ifPresent(_ => local.pool.catalog.drop("hubs"))
    local.load("hubs", file)
  }

  private def sql(statement: String): Unit =
    Using.resource(duckDb.createStatement)(_.execute(statement))

  private def run(driver: InProcessDriver, jobs: Seq[(String, String)], again: Boolean = false) = {
    val night = local.submit(again, jobs)
    val done = jobs.map { case (name, _) => name -> local.awaitEnd(name) }.toMap
    assertEquals(Set(night.id), done.values.map(_.night).toSet)
    done.values.foreach(check)
    val shuffles = done.values.flatMap(_.stages.asScala.map(_.id)).toSet
    TwoNodes.await(() => !driver.stageJournal.stages().exists(it => shuffles(it.hex)))
    done
  }

  private def check(done: JobRecord): Unit = {
    val name = done.job.name
    assertEquals(JobRecord.State.COMPLETE, done.state, done.error)
    val query = done.job.text.split(";").last
    val rows = Using.resource(duckDb.createStatement) { statement =>
      val result = statement.executeQuery(query)
      val columns = 1 to result.getMetaData.getColumnCount
      Iterator
        .continually(result)
        .takeWhile(_.next())
        .map(row => columns.map(row.getString(_)).mkString(","))
        .toVector
    }
    assertTrue(rows.sorted == local.rowsOf(done.output), s"$name has other rows than DuckDB's")
    val files = done.output.files.asScala.map(file => file.name -> file.digest).toMap
    assertEquals(local.referenceOf(name), files, s"$name has other bytes than its reference")
  }

  /** How many chunks of the log the job's shuffles mapped, and how many they did not have to. */
  private def tableMaps(done: JobRecord): (Long, Long) = {
    val stages = done.stages.asScala.filter(_.description.matches("scans to hash.*")).map(_.figures)
    (stages.map(_.mapsRun).sum, stages.map(_.mapsReused).sum)
  }

  private def remakes(done: JobRecord): Int =
    done.stages.asScala.count(_.description.endsWith("in place of kept runs"))

  private def chunks(table: String): Long = local.pool.catalog.table(table).get.chunks.size.toLong

  private def runFiles(node: Option[Int] = None): Seq[Path] = for {
    spec <- local.pool.spec.nodes.asScala.toSeq if node.forall(_ == spec.id)
    folder = spec.stages.resolve(RunStore.FOLDER) if Files.exists(folder)
    family <- Folders.list(folder).asScala
    file <- Folders.list(family).asScala
  } yield file
}
