package carpool.spark.program.protocol

import java.util.concurrent.ConcurrentHashMap

import carpool.metadata.common.UserError
import carpool.shuffle.tasks.Reruns
import carpool.spark.plan.Stage
import carpool.spark.program.protocol.Handover.{Counted, Finished, HadStatics, KeysOf, Told, Varied}
import org.apache.spark.scheduler.carpool.ExecutorNeed

/**
 * What has become of a program's stages, across drivers. It keeps a later driver from counting a
 * stage twice, from giving it other rows, from repeating its side effects, and from running it
 * without the static fields that earlier stages have set. Thread-safe.
 *
 * @param stages by number, those that the host has
 */
private final class StageHistory(
    host: Host,
    handover: Handover,
    stages: collection.Map[Long, Stage]
) {
  private val toldEarlier, finishedEarlier, finishedHere = ConcurrentHashMap.newKeySet[Long]
  @volatile private var wasVaried, areStaticsLost = false

  def variedEarlier: Boolean = wasVaried

  /** Whether an earlier driver has given the program that stage's news. */
  def wasTold(number: Long): Boolean = toldEarlier.contains(number)

  def restore(record: AnyRef): Unit = record match {
    case Told(number) => toldEarlier.add(number)
    case Counted(number, inputs) => codeOf(stages.get(number)).foreach(_.countedInputs ++= inputs)
    case Varied => wasVaried = true
    case HadStatics => areStaticsLost = true
    case Finished(number, rows) =>
      for (stage <- stages.get(number)) {
        finishedEarlier.add(number)
        codeOf(Some(stage)).foreach(_.isInherited = true)
        host.inherit(stage, rows, mayDiffer(stage))
      }
    case other => throw new IllegalArgumentException(s"not a record: ${other.getClass}")
  }

  /** Call it before the program gets a result that was made from these stages. */
  def noteFinished(lineage: Seq[Stage]): Unit = {
    val isWanted = lineage.map(_.id).toSet
    val fresh = stages.toSeq.filter { case (number, it) =>
      isWanted(it.id) && !finishedHere.contains(number)
    }
    val finished = host.finishedRows(fresh.map(_._2))
    for ((number, stage) <- fresh; rows <- finished.get(stage)) {
      handover.put(KeysOf(number).finished, Finished(number, rows))
      finishedHere.add(number)
    }
    if (host.hasVaried) handover.put("varied", Varied)
    if (codeOf(lineage).exists(_.wereStaticsSetElsewhere)) {
      areStaticsLost = true
      handover.put("statics", HadStatics)
    }
  }

  /** Call it before an action is run, and again before the program hears how it has ended. */
  def requireStatics(last: Stage): Unit = {
    val needs = codeOf(last.lineage).filterNot(_.isInherited).flatMap(_.keeperOfStatics).distinct
    val state = needs.map(host.stateOf)
    if (state.exists(_ != ExecutorNeed.Stateless)) handover.put("statics", HadStatics)
    val withTheDriver = ExecutorNeed.Lost("its executors ended with the pod's driver")
    state
      .collectFirst { case lost: ExecutorNeed.Lost => lost }
      .orElse(Option.when(areStaticsLost && needs.nonEmpty)(withTheDriver))
      .foreach(lost => host.abandon(lost.message))
  }

  private def codeOf(some: Iterable[Stage]): Seq[ShippedStage] =
    some.toSeq.collect { case code: ShippedStage => code }

  def forget(number: Long): Unit = {
    Seq(toldEarlier, finishedEarlier, finishedHere).foreach(_.remove(number))
    KeysOf(number).all.foreach(handover.drop)
  }

  /** Call it before a stage is run. Its tasks are treated as if the lost driver were their node. */
  def guardSideEffects(stage: Stage, call: ProgramService.Call): Unit =
    if (stage.reruns != Reruns.FREELY) {
      if (call.hadBegun) {
        host.awaitEarlierTasks()
        if (stage.reruns == Reruns.NEVER) throw notRepeated(stage)
      }
      host.beforeTasksOf(stage)(call.markBegun)
    }

  /** To read results is to run again the tasks whose results are missing. */
  def requireReadable(number: Long): Unit =
    if (finishedEarlier.contains(number) && stages(number).reruns == Reruns.NEVER)
      throw notRepeated(stages(number))

  private def mayDiffer(stage: Stage) = stage match {
    case code: ShippedStage => code.mayDiffer
    case plan => !plan.isDeterministic
  }

  private def notRepeated(stage: Stage) = new UserError(
    s"the pod's driver was lost after the tasks of '$stage' had begun. They may have written " +
      "their rows, so they were not started again. If that is safe, run the program with --restartable"
  )
}
