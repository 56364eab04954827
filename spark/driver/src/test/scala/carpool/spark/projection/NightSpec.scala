package carpool.spark.projection

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.coding.Member
import carpool.link.Digest
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.spec.StoredFile
import carpool.planner.Storage
import carpool.spark.columnar.Shares
import carpool.spark.plan.{Snapshot, Stage}
import carpool.spark.plan.jobs.{AdaptivePlanner, JobPlan}
import carpool.spark.plan.sharing.{SharedScans, SharedSorts}
import carpool.spark.stage.{Destinations, ShareRules}
import org.apache.spark.sql.SparkSession

/**
 * The benchmark's night at a size that cannot be run, and the pod of mirrored pairs that would run it.
 *
 * @param folder has generate.sql and the jobs
 * @param rows about those of the largest table
 * @param chunks of each table
 * @param nodeCores of each node
 * @param modelRows of the complete small night on which reducers are measured
 */
private final case class NightSpec(
    folder: Path,
    jobNames: Seq[String],
    rows: Long,
    chunks: Int,
    nodeCores: Seq[Int],
    memoryBytesPerCore: Long,
    modelRows: Long
) {
  val cores: Int = nodeCores.sum
  val spreadRows: Long = modelRows / 2

  private val storage = new Storage(
    nodeCores.zipWithIndex.map { case (count, node) => new Member(node, count.toDouble) }.asJava,
    nodeCores.indices.map(node => Int.box(node) -> s"host$node").toMap.asJava,
    rows
  )

  private val shareRules = new ShareRules(
    storage.members.asScala.toSeq,
    storage.pairs.asScala.toSeq.map(_.nodes.asScala.toSeq.map(_.toInt))
  )

  def sharesOf(stage: Stage, inputs: Int, inputRows: Double): Shares =
    shareRules.choose(stage, inputs, inputRows, Destinations.usual(stage.partitions))

  /** Each job, as a driver would plan it for tables of the full size and their keys. */
  def plan(
      session: SparkSession,
      samples: NightSamples,
      counts: RowCounts
  ): Seq[PlannedJob] = {
    val layout = storage.withCopies(4)
    val tables = NightSamples.Tables.map { name =>
      val chunks = Seq.tabulate(NightSpec.StandInChunks) { index =>
        new StoredFile(
          name,
          Digest.of(s"$name $index".getBytes),
          samples.fullBytes(name) / NightSpec.StandInChunks,
          samples.fullRows(name) / NightSpec.StandInChunks,
          java.util.List.of()
        )
      }
      val segment = new Segment(name, layout, chunks.asJava)
      new Table(name, samples(name, Sample.Chunk).schema.json, java.util.List.of(segment))
    }
    def decide(read: Seq[Snapshot]) =
      new Decisions(Snapshot.partitionsFor(read, cores), "", JobPlan.segmentsOf(read))
    val plans =
      SharedSorts.choose(
        jobNames.map(name => JobPlan(session, new Job(name, Job.SQL, sqlOf(name)), tables, decide))
      )
    FullSizeNight.inParallel("plans", jobNames.zip(plans.map(new SharedScans(plans).stagesOf))) {
      case (name, last) =>
        val samplers = Seq.newBuilder[Stage]
        val adapted = AdaptivePlanner.foresee(last, counts.scaleOfKeySample).await { sampler =>
          samplers += sampler
          counts.keySample(sampler)
        }
        PlannedJob(name, samplers.result().distinctBy(_.id), adapted)
    }
  }

  /** A hub has more rows than row_number() can count, so job 36 gets a running count instead. */
  private def sqlOf(job: String): String = {
    val sql = Files.readString(folder.resolve(s"jobs/$job.sql"))
    val window = "OVER (PARTITION BY facility_id ORDER BY delay_minutes"
    if (!job.startsWith("36_")) sql
    else
      NightSpec.edit(sql, s"row_number() $window)", s"count(*) $window ROWS UNBOUNDED PRECEDING)")
  }
}

/** @param samplers the stages that a driver runs to plan it */
private final case class PlannedJob(name: String, samplers: Seq[Stage], last: Stage) {

  /** Those that are needed first come first. */
  val stages: Seq[Stage] = (samplers :+ last).flatMap(_.lineage).distinctBy(_.id)

  def isSampler(stage: Stage): Boolean = samplers.exists(_.id == stage.id)
}

private object NightSpec {

  /** Plans go by a table's rows and bytes, but the rules that try a chunk need a table of so many. */
  val StandInChunks = 8

  def jobsIn(folder: Path): Seq[String] =
    folder.resolve("jobs").toFile.list().toSeq.sorted.map(_.stripSuffix(".sql"))

  def edit(sql: String, before: String, after: String): String = {
    require(sql.contains(before), s"the night's SQL no longer contains: $before")
    sql.replace(before, after)
  }
}
