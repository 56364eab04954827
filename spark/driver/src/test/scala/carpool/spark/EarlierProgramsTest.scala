package carpool.spark

import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}

import scala.concurrent.Future

import carpool.metadata.common.Json
import carpool.metadata.jobs.JobRecord
import carpool.spark.adaptive.LocalJobs
import carpool.spark.plan.{Choices, JobPlan, JobSettings, LastStage}
import carpool.spark.task.Choice
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.io.TempDir

/** The reference plans and writes a program's output as the release that ran the program did. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EarlierProgramsTest {
  private var folder: Path = _
  private var jobs: LocalJobs = _

  private def record(ofOutput: String, others: String) = Json.fromBytes(
    s"""{"job": {"name": "p", "kind": "application", "text": "", "settings": {}, "files": [], "needs": {}},
       | "night": "n", "state": "COMPLETE", "stages": [], "notes": [],
       | "decisions": {"partitions": 4, "salt": "", "tableSegments": {}},
       | "output": {"fingerprint": "try", "files": [] $ofOutput} $others}""".stripMargin
      .getBytes(UTF_8),
    classOf[JobRecord]
  )

  private val Identity =
    """, "identity": {"runIds": ["n"], "nights": ["n"], "parameters": "", "submitter": "etl", "neededOutputs": {}}"""

  private val Of030 = record("", "")
  private val Of040 = record("", Identity)

  @BeforeAll def start(@TempDir dir: Path): Unit = {
    folder = dir
    jobs = new LocalJobs(dir)
    jobs.load("t", "SELECT id, id % 2 AS k, string(id) AS note FROM range(900)")
  }

  @AfterAll def stop(): Unit = jobs.close()

  @Test def aRecordKeepsItsRevisionWhenItIsStoredAgain(): Unit = {
    val records = Seq(Of030, Of040, record(""", "programRevision": 4""", Identity))
    val stored = records.map(it => Json.fromBytes(Json.toBytes(it), classOf[JobRecord]))
    assertEquals(Seq(0, 3, 4, 0, 3, 4), (records ++ stored).map(Choices.revisionOf))
  }

  /** The digests are those of the files that the two releases wrote for this query. */
  @Test def longStringsGetTheEncodingThatTheReleaseChose(): Unit = {
    val query =
      """SELECT concat(sha2(string(IF(id < 600, id DIV 2, id)), 512), sha2(string(-id), 512)) AS a,
        |  concat(sha2(string(IF(id < 600, id, id DIV 9)), 512),
        |    left(sha2(string(-id), 512), 128 - IF(id < 600, 0, pmod(hash(id), 99)))) AS b,
        |  concat(repeat('x', 250), IF(id < 600, string(id), sha2(string(id), 256))) AS c,
        |  IF(id < 600, repeat(sha2(string(id), 512), 2), concat(repeat('x', 250), id)) AS d
        |FROM range(0, 6000, 1, 1)""".stripMargin
    val digests = Seq(Of030, Of040).flatMap { record =>
      new ApplicationReference(record, jobs.newReference(), Files.createTempDirectory(folder, ""))
        .publish(jobs.plan(query).stages, Future.never)
        .map(_.digest.hex)
    }
    val expected = Seq("fd9ed1f82afe60f787f151bff155e0a1", "0cee02f8d0772b0d058a67026457148d")
    assertEquals(expected, digests)
  }

  @Test def theQueriesOfRelease03GetNoRepliesAndNoSplits(): Unit = {
    val sql = "SELECT *, rank() OVER (PARTITION BY k ORDER BY id) FROM t"
    val query = jobs.plan(sql).stages.asInstanceOf[LastStage].draft.get.executed
    query.session.conf.set(JobSettings.RepliesKey, 0L)
    def rulesOf(revision: Int) = query.session.withActive {
      val result = jobs.run(JobPlan.stagesOf(query, "", revision = revision))
      (result.choices(Choice.SplitWindows).size, JobPlan.withReplies(query, revision).size)
    }
    assertEquals(Seq((0, 0), (1, 1)), Seq(0, 3).map(rulesOf))
  }
}
