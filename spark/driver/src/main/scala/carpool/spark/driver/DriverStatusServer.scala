package carpool.spark.driver

import java.io.IOException
import java.net.URI
import java.util.concurrent.CompletableFuture

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.dashboard.{DriverView, Drivers, Reply}
import carpool.spark.night.NightRunner
import org.apache.spark.carpool.PrivateUi
import org.apache.spark.internal.Logging

/** Answers the dashboard. Until it is asked, it costs the driver one listening socket. */
private[spark] final class DriverStatusServer(driver: Driver, pods: Seq[(PodContext, NightRunner)])
    extends Drivers.Lookout
    with Logging {
  private lazy val ui = new PrivateUi(driver.session.sparkContext)

  /** Jobs matter more than the view of them, so a port that is taken does not end the driver. */
  def serve(driverUrl: String): Unit =
    try Drivers.serve(driver.pool.secret, driverUrl, this)
    catch { case e: IOException => logWarning("The dashboard will not hear from this driver", e) }

  override def view(pod: Int): CompletableFuture[DriverView] = {
    val (podContext, runner) = pods.find(_._1.podId == pod).get
    def boxed(byJob: Map[String, Double]) = byJob.view.mapValues(Double.box).toMap.asJava
    CompletableFuture.supplyAsync(
      () =>
        new DriverView(
          podContext.pod.troubles,
          boxed(runner.efforts),
          boxed(runner.workDone),
          boxed(runner.stagesDone),
          podContext.pod.cores.drained,
          driver.programPlaces.remoteNodes.map(Int.box).asJava
        ),
      podContext.loop
    )
  }

  override def sparkPage(prefix: String, path: String): Reply = {
    val page = ui.get(prefix, path)
    val status = page.getResponseCode
    val body = Option(if (status < 400) page.getInputStream else page.getErrorStream)
    val headers = Option(page.getContentType).map("content-type" -> _) ++
      Option(page.getHeaderField("Location")).map(URI.create).map { to =>
        "location" -> (prefix + to.getRawPath + Option(to.getRawQuery).fold("")("?" + _))
      } ++
      // Or every page would bring a megabyte of scripts across the link.
      Option.when(status == 200 && path.startsWith("/static/"))("cache-control" -> "max-age=86400")
    val bytes = body.fold(Array.emptyByteArray)(Using.resource(_)(_.readAllBytes()))
    new Reply(status, headers.toMap.asJava, bytes)
  }
}
