package carpool.spark.load

import java.util.Optional

import scala.jdk.CollectionConverters._

import carpool.metadata.Pool
import carpool.metadata.catalog.{SegmentTrim, Table}
import carpool.node.client.Uploader
import carpool.node.process.ParentCommand
import carpool.spark.load.format.{ReadOptions, Units}
import carpool.spark.load.source.{FileSelection, LoadedFiles, Source, Survey}

/** One `carpool load --sync` of a table that exists. It carries out a [[SyncPlan]] in one commit. */
private[load] final class TableSync(request: LoadRequest, pool: Pool, load: TableLoad)
    extends FileSelection {
  val loaded: LoadedFiles = load.loaded

  private val table = loaded.table.get

  private def planFor(source: Source) =
    new SyncPlan(loaded, source, new ReadOptions(request.options), request.deletes)

  def newIn(source: Source): Source = planFor(source).fresh

  /** Returns what was done. */
  def runOn(finder: SourceFinder): String = {
    val all = load.find(finder, this)
    val plan = planFor(all)
    plan.requireOnlyOwnRows()
    val schemaJson = load.schemaOf(plan.fresh)
    val retired = plan.requireEachRowOnce(request.confirmsNew)
    val survey = load.surveyOf(plan.fresh)
    if (survey.rows == 0 && plan.fresh.fileCount == all.fileCount)
      throw SyncPlan.emptySource(all, table.name)

    Uploader.againIfCollected { () =>
      Committing { use =>
        val uploader = use(new Uploader(pool))
        val trims = trimsOf(plan, uploader)
        val draft = Option.when(survey.rows > 0)(load.draft(plan.fresh, survey, uploader))
        uploader.commitWith { lease =>
          val added = draft.map(it => it -> load.segmentOf(it, uploader, lease))
          // Wording this asks the pool, and after the commit nothing may fail.
          val stored = added.map { case (it, segment) =>
            load.summary(it, segment, uploader.wireBytes)
          }
          val addition = new Table(table.name, schemaJson, added.map(_._2).toSeq.asJava)
            .withHistory(TableLoad.withRoots(draft.fold(plan.fresh.history())(_.history), retired))
          def synced(latest: Table) = {
            PartitionRemover.requireUnchanged(table, latest, plan.changes)
            loaded.passedOver(all, plan.fresh).require(table.name, Optional.of(latest))
            AppendRules.requireNoneDropped(plan.fresh, loaded.withTable(Some(latest)))
            val next =
              SegmentTrim.applyAll(latest, trims.asJava, uploader.latest(_)).followedBy(addition)
            if (plan.namesAllPartitions) next.withHistory(next.history.withComplete(true)) else next
          }
          ParentCommand.haltIfGone()
          pool.catalog.edit(table, synced(_), lease)
          report(plan, survey, trims, stored)
        }
      }
    }
  }

  private def trimsOf(plan: SyncPlan, uploader: Uploader): Seq[SegmentTrim] = {
    val remover = new PartitionRemover(table, pool, uploader, loaded.workers)
    for {
      segment <- table.segments.asScala.toSeq if plan.changed.nonEmpty || request.deletes
      trim <-
        if (plan.isPartitioned) remover.trim(segment, plan.removes(segment, _))
        else Option.when(plan.removes(segment, ""))(PartitionRemover.whole(segment))
    } yield {
      if (trim.rows > 0 && !request.deletes) {
        val partition = trim.partitions.asScala.minOption.mkString
        if (segment.isWrittenByProgram) throw plan.wouldRemove(partition, "that a program wrote")
        if (plan.isPartitioned && segment.folders.isEmpty)
          throw plan.wouldRemove(partition, "from files outside partition folders")
      }
      trim
    }
  }

  private def report(
      plan: SyncPlan,
      survey: Survey,
      trims: Seq[SegmentTrim],
      stored: Option[String]
  ): String = {
    val (replaced, deleted) =
      trims.flatMap(_.partitions.asScala).distinct.partition(plan.sourcePartitions)
    val (added, extended) = survey.folders.map(_.path).diff(replaced).partition(plan.isNewPartition)
    val changes = stored.map("stored " + _).toSeq ++
      Option.when(trims.nonEmpty)(s"removed ${Units.counted(trims.map(_.rows).sum, "row")}")
    val first =
      if (changes.isEmpty) s"nothing to sync: ${table.name} has the source's files"
      else s"synced ${table.name}: ${changes.mkString("; ")}"
    def line(label: String, partitions: Seq[String]) =
      Option.when(partitions.nonEmpty)(s"$label: ${Units.listed(partitions.sorted)}")
    val details = line("added", added) ++ line("added files to", extended) ++
      line("replaced", replaced) ++ deleted.sorted.map("deleted: " + _) ++
      line("not in the source, and kept without --delete", plan.absent.diff(deleted)) ++
      line("dropped earlier, and left out", plan.dropped.toSeq)
    (Seq(first) ++ details.filter(_ => plan.isPartitioned)).mkString("\n  ")
  }
}
