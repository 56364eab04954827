package carpool.spark.driver

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.planner.BlockSizes
import carpool.spark.columnar.CodebookSample
import carpool.spark.columnar.codebook.Codebook
import carpool.spark.plan.Stage
import carpool.spark.task.BlockSampleWriter
import org.slf4j.LoggerFactory

/**
 * Trains a stage's codebook on the first rows of some of its inputs. The result depends on neither r
 * nor the link nor which nodes are up, so a later attempt gets the same one and reuses the maps. See
 * journal/codebooks.md.
 */
private object Codebooks {
  private val log = LoggerFactory.getLogger(getClass)
  private val SampledInputs = 16

  /** None if the stage is better off with ordinary blocks. */
  def train(
      cluster: Cluster,
      stage: Stage,
      inputs: StageInputs,
      label: String,
      sampling: Sampling
  ): Future[Option[Codebook]] = {
    import cluster.onLoop
    val rows = Effort.passedOn(stage, inputs.chunkRows.toDouble)
    val pays = BlockSizes.codebookPays(rows, cluster.nodes.size, !cluster.pod.pairs.isEmpty)
    if (!pays || !suits(stage)) Future.successful(None)
    else {
      val startMillis = cluster.loop.nowMillis
      val writer = BlockSampleWriter(stage.schema, inputs.bound.router, inputs.shares)
      val work = new SparkWork(
        cluster,
        s"sample of $label",
        -1,
        inputs,
        writer,
        (_: Seq[Array[Byte]]).asJava
      )
      for {
        samples <- sampling.run(work, inputs.spread(SampledInputs))
        trained <- cluster.background(
          CodebookSample.train(stage.schema, samples.values.stream.toList).toScala
        )
      } yield {
        val result =
          trained.fold("no codebook")(codebook => s"a codebook of ${codebook.bytes} bytes")
        log.info(s"$label has $result, after ${(cluster.loop.nowMillis - startMillis) / 1000.0} s")
        trained
      }
    }
  }

  private def suits(stage: Stage) =
    stage.partitions > 1 && stage.inputs.isEmpty && stage.mayBeSampled &&
      CodebookSample.suits(stage.schema)
}
