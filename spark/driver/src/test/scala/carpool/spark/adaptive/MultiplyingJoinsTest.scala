package carpool.spark.adaptive

import java.nio.file.Path

import scala.util.Using

import carpool.spark.plan.{JobSettings, Stage, ToHolders}
import carpool.spark.plan.jobs.Choices
import carpool.spark.task.Choice
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class MultiplyingJoinsTest {

  /** With the default limit for hot keys, a sample would have no row of such small tables. */
  private val settings =
    LocalJobs.NoBroadcasts + (JobSettings.RepliesKey -> "1") + (JobSettings.MinRowsToSplitKey -> "1000")

  private def hasReply(last: Stage) = last.lineage.exists(ToHolders.of(_).nonEmpty)

  @Test def aJoinKeepsItsReplyOnlyIfEachRowHasFewMatches(@TempDir folder: Path): Unit =
    Using.resource(new LocalJobs(folder)) { jobs =>
      jobs.load("sales", "SELECT id % 200 k, id, sha2(string(id), 512) note FROM range(6000)")
      jobs.load("once", "SELECT id k, id n FROM range(200)")
      jobs.load("repeated", "SELECT id % 2 k, id n FROM range(200)")
      jobs.load("mostly_null", "SELECT if(id < 50, id, NULL) k, id n FROM range(200)")
      for (table <- Seq("once", "repeated", "mostly_null")) {
        val sql = s"SELECT * FROM sales JOIN $table USING (k)"
        assert(hasReply(jobs.plan(sql, settings).stages), sql)
        assertEquals(table != "repeated", hasReply(jobs.checked(sql, settings).last), sql)
      }
    }

  @Test def aHotKeyTakesTheReplyBackWhateverItsSideIs(@TempDir folder: Path): Unit =
    Using.resource(new LocalJobs(folder)) { jobs =>
      jobs.load("customers", "SELECT id k, sha2(string(id), 512) note FROM range(6000)")
      val parcels = "SELECT if(id % 10 < 8, 7, id) k, id n, int(id DIV 2000) day FROM range(6000)"
      jobs.load("parcels", parcels)
      jobs.load("daily", parcels, folderColumn = "day")
      for (
        (side, isHot) <- Seq(
          "SELECT k, n FROM parcels WHERE n % 7 <> 3" -> true,
          "SELECT k, n FROM daily WHERE n % 7 <> 3" -> true,
          "SELECT k + 1 k, n FROM parcels" -> true,
          "SELECT k, n FROM parcels WHERE n % 10 >= 8" -> false
        )
      ) {
        val sql = s"SELECT * FROM customers JOIN ($side) USING (k)"
        assert(hasReply(jobs.plan(sql, settings).stages), sql)
        assertEquals(!isHot, hasReply(jobs.checked(sql, settings).last), sql)
      }
    }

  @Test def aSideOverTheDefaultThresholdIsBroadcastOnlyToTheResultOfAJoin(
      @TempDir folder: Path
  ): Unit =
    Using.resource(new LocalJobs(folder)) { jobs =>
      val columns = (1 to 10).map(i => s"id + $i c$i").mkString(", ")
      val wide = s"(SELECT id, id % 1000 k, $columns FROM range(600000))"
      val side = "(SELECT id k FROM range(400000) WHERE id % 8 < 3)"
      def broadcasts(from: String, settings: (String, String)*) = {
        val plan = jobs.plan(s"SELECT * FROM $from JOIN $side USING (k)", settings.toMap, 2)
        Choices.fromRows(jobs.newReference().lastStageOf(plan)).count(_.kind == Choice.Broadcasts)
      }
      val joined = s"$wide JOIN range(600000) USING (id)"
      assertEquals(1, broadcasts(joined))
      assertEquals(0, broadcasts(wide))
      assertEquals(0, broadcasts(joined, "spark.sql.autoBroadcastJoinThreshold" -> "1m"))
    }
}
