package carpool.spark.programs

import carpool.shuffle.tasks.Reruns

/** Decides whether the last tasks of the action that this thread is starting may be repeated. */
object SideEffects {

  /** Delta Lake's tasks write files that count only once its log names them. */
  private val DeltaLake = "org.apache.spark.sql.delta."

  /**
   * Tasks that write to a sink or run a `foreach` are repeated only in a restartable program.
   *
   * @param callSite such as "foreachPartition at billing.py:12"
   * @param hasForeachFunction whether the tasks hold one of the [[ForeachFunctions]]
   */
  def rerunsOfAction(callSite: String, hasForeachFunction: Boolean): Reruns = {
    val isForeach = hasForeachFunction || callSite.startsWith("foreach")
    WriteRecorder.current.filter(it =>
      (isForeach || it.isWithinAWrite) && !isCalledByDeltaLake
    ) match {
      case Some(recorder) => if (recorder.isRestartable) Reruns.IF_LOST else Reruns.NEVER
      case None => if (isForeach) Reruns.IF_LOST else Reruns.FREELY
    }
  }

  private def isCalledByDeltaLake: Boolean =
    Thread.currentThread.getStackTrace.exists(_.getClassName.startsWith(DeltaLake))
}
