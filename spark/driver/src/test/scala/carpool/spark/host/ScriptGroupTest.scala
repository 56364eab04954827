package carpool.spark.host

import scala.concurrent.duration._

import carpool.link.Digest
import carpool.spark.plan.portable.ForeseenScan
import carpool.spark.program.protocol.{Peers, PeerScript}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class ScriptGroupTest {
  private def membersOf(group: ScriptGroup) =
    Seq("a", "b", "c").map(job => group.join(PeerScript(job, s"$job.sql", ""), _ => ()))

  private def report(member: Peers, job: String): Unit =
    member.foresaw(job, Seq(ForeseenScan(job, Digest.of(job.getBytes), Array.emptyByteArray)))

  private def previewTheRest(member: Peers): Unit =
    Iterator
      .continually(member.nextToForesee())
      .takeWhile(_.nonEmpty)
      .foreach(it => report(member, it.get.job))

  private def forecastOf(member: Peers) = member.forecast().map(_.map(_.job))

  @Test def theForecastWaitsForEachPreviewAndIsInTheOrderOfTheJobs(): Unit = {
    val members = membersOf(new ScriptGroup)
    val slow = members.head.nextToForesee().get
    previewTheRest(members.last)
    assertEquals(None, forecastOf(members.last))
    report(members.head, slow.job)
    assertEquals(Some(Seq("a", "b", "c")), forecastOf(members.last))
  }

  @Test def aLostProcessHoldsUpNobody(): Unit = {
    val members = membersOf(new ScriptGroup)
    members.head.nextToForesee()
    previewTheRest(members.last)
    members.head.leave()
    assertEquals(Some(Seq("b", "c")), forecastOf(members.last))
  }

  @Test def aLatePreviewDoesNotChangeTheForecast(): Unit = {
    val members = membersOf(new ScriptGroup(maxWait = 0.seconds))
    val late = members.head.nextToForesee().get
    previewTheRest(members.last)
    assertEquals(Some(Seq("b", "c")), forecastOf(members.last))
    report(members.head, late.job)
    assertEquals(Some(Seq("b", "c")), forecastOf(members.head))
  }
}
