package carpool.spark.program.sinks

import carpool.metadata.common.UserError
import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.commit.{LocalSaves, LocalSync, WriteRecorder}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions.PipeOperator
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.streaming.WriteToStreamStatement
import org.apache.spark.sql.execution.streaming.sinks.FileStreamSink
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.streaming.Trigger

/**
 * Admits the streaming queries that a pool can run: those that end by themselves and keep no state.
 * Spark's own engine runs them, and each batch is an ordinary query. See journal/available-now.md.
 */
private[program] object Streams {

  /** From now on each stream is checked, and `onStart` runs before it reads its checkpoint. */
  def install(onStart: () => Unit): Unit = Interception.around(BytecodePatch.StreamCheckpoint) {
    call =>
      check(call.arguments.head.asInstanceOf[WriteToStreamStatement])
      onStart()
      call.proceed()
  }

  private def check(start: WriteToStreamStatement): Unit = {
    val recorder = WriteRecorder.current.getOrElse {
      throw new UserError("a streaming query cannot be replayed, since its checkpoint has moved on")
    }
    if (start.trigger != Trigger.AvailableNow && start.trigger.toString != "OneTimeTrigger")
      throw new UserError(
        "Carpool runs a streaming query only with trigger(availableNow=True), which ends when it " +
          "has read what there is. Run it again for the next rows"
      )
    for (step <- start.inputQuery.find(it => it.isStreaming && !isStateless(it)))
      throw new UserError(
        s"Carpool runs only streaming queries that keep no state, and this one has ${step.nodeName}. " +
          "Move that step into foreachBatch, or into a query of the table that the stream writes"
      )
    val checkpoint =
      start.userSpecifiedCheckpointLocation.orElse(SQLConf.get.checkpointLocation)
    val files = Some(start.sink).collect { case sink: FileStreamSink => s"$sink" }.collect {
      case s"FileSink[$path]" => path
    }
    for (path <- checkpoint ++ files) requireShared(new Path(path), start.hadoopConf, recorder)
  }

  /** State would be on whichever node last ran its task, so only what surely has none passes. */
  private def isStateless(step: LogicalPlan): Boolean = step match {
    case _: LeafNode | _: Project | _: Filter | _: Generate | _: Union => true
    case _: SubqueryAlias | _: View | _: ResolvedHint | _: RepartitionOperation => true
    case _: MapInPandas | _: MapInArrow | _: CollectMetrics => true
    case _: MapElements | _: MapPartitions | _: TypedFilter => true
    case _: SerializeFromObject | _: DeserializeToObject => true
    case _: WithCTE | _: CTERelationDef | _: Expand | _: Sample | _: RebalancePartitions => true
    case _: PipeOperator | _: ScriptTransformation | _: AppendColumns => true
    case join: LateralJoin => !join.right.plan.isStreaming
    case join: Join => !join.children.forall(_.isStreaming)
    case _ => false
  }

  /** A run that did not find the last one's checkpoint would write every row again. */
  private def requireShared(path: Path, hadoop: Configuration, recorder: WriteRecorder): Unit = {
    val files = path.getFileSystem(hadoop)
    for (local <- LocalSync.fileOf(files, files.makeQualified(path)); saves <- LocalSaves.current) {
      if (!path.isAbsolute)
        throw new UserError(s"give a stream the full path of $path, which its next run must find")
      saves.checkSinkPath(local, recorder.stagingPrefix)
    }
  }
}
