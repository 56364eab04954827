package carpool.spark.program.protocol

import java.util.concurrent.ConcurrentHashMap

import carpool.metadata.common.UserError
import carpool.shuffle.tasks.Reruns
import carpool.spark.plan.Stage
import carpool.spark.program.protocol.Handover.{Finished, KeysOf, Told, Varied}

/**
 * What has become of a program's stages, across drivers. It keeps a later driver from counting a
 * stage twice, from giving it other rows, and from repeating its side effects. Thread-safe.
 *
 * @param stages by number, those that the host has
 */
private final class StageHistory(
    host: Host,
    handover: Handover,
    stages: collection.Map[Long, Stage]
) {
  private val toldEarlier, finishedEarlier, finishedHere = ConcurrentHashMap.newKeySet[Long]
  @volatile private var wasVaried = false

  def variedEarlier: Boolean = wasVaried

  /** Whether an earlier driver has given the program that stage's news. */
  def wasTold(number: Long): Boolean = toldEarlier.contains(number)

  def restore(record: AnyRef): Unit = record match {
    case Told(number) => toldEarlier.add(number)
    case Varied => wasVaried = true
    case Finished(number, rows) =>
      for (stage <- stages.get(number)) {
        finishedEarlier.add(number)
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
  }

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
