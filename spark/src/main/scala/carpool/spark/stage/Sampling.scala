package carpool.spark.stage

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.link.Meter
import carpool.shuffle.tasks.{SamplingRun, Work}

/**
 * Starts the sampling runs of a stage, and stops them if the stage fails or is cancelled.
 *
 * @param meter counts the rows and codebooks that they send
 */
private[spark] final class Sampling(podContext: StageContext, stage: Future[_], val meter: Meter) {
  import podContext.onLoop

  def run[R](work: Work[R], inputs: Seq[Int]): Future[java.util.Map[Integer, R]] = {
    stage.value.foreach(_.get)
    val samples = SamplingRun.run(podContext.pod, work, inputs.map(Int.box).asJava)
    stage.failed.foreach(samples.completeExceptionally)
    samples.asScala
  }
}
