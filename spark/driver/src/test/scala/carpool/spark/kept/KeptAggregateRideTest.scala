package carpool.spark.kept

import scala.jdk.CollectionConverters._

import carpool.spark.plan.JobSettings
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class KeptAggregateRideTest extends NightAfterNight {
  @Test def anAggregateReadsOtherJobsShuffleOnBothNights(): Unit = local.withDriver() { driver =>
    driver.serve()
    val log = new Log("scans", days = 8)
    val jobs = Seq(
      "gaps" -> "SELECT parcel, ts - lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS gap FROM scans",
      "ranks" -> "SELECT ts, rank() OVER (PARTITION BY parcel ORDER BY ts) AS n FROM scans",
      "spans" -> "SELECT parcel + 1 AS p, max(ts) - min(ts) AS span, count(*) AS n FROM scans GROUP BY 1"
    ).map { case (name, query) => name -> s"SET ${JobSettings.MinRowsToSplitKey} = 200; $query" }
    def tableShuffles() = run(driver, jobs)("spans").stages.asScala
      .map(_.description)
      .filter(_.startsWith("scans to hash"))

    assertEquals(Seq("scans to hash(parcel)"), tableShuffles())
    log.addDay()
    assertEquals(Seq("scans to hash(parcel)"), tableShuffles())
  }
}
