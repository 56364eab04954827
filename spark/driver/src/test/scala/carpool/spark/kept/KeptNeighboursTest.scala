package carpool.spark.kept

import scala.jdk.CollectionConverters._

import carpool.spark.plan.JobSettings
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class KeptNeighboursTest extends NightAfterNight {
  @Test def shufflesOfNeighbouringKeysAreKept(): Unit = local.withDriver() { driver =>
    driver.serve()
    val log = new Log("scans", days = 10)
    val settings = s"SET ${JobSettings.MinRowsToSplitKey} = 200; SET ${JobSettings.RepliesKey} = 0"
    val jobs = Seq(
      "times" -> "SELECT count(DISTINCT ts) AS n FROM scans",
      "firsts" -> """SELECT parcel, ts, note FROM (
                    |  SELECT *, row_number() OVER (PARTITION BY ts ORDER BY hub) AS n FROM scans)
                    |WHERE n = 1""".stripMargin
    ).map { case (name, query) => name -> s"$settings; $query" }

    for (done <- run(driver, jobs).values) {
      val stages = done.stages.asScala.map(_.description)
      assertTrue(stages.exists(_.startsWith("scans to hash(shiftright(")), s"$stages")
    }
    val oldChunks = chunks("scans")
    log.addDay()
    for (done <- run(driver, jobs).values) assertEquals(oldChunks, tableMaps(done)._2)
  }
}
