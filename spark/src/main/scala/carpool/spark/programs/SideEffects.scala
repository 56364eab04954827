package carpool.spark.programs

import carpool.shuffle.tasks.Reruns

/** Decides whether the last tasks of the action that this thread is starting may be repeated. */
object SideEffects {

  /** Delta Lake's tasks write files that count only once its log names them. */
  private val DeltaLake = "org.apache.spark.sql.delta."

  /** @param callSite such as "foreachPartition at billing.py:12" */
  def rerunsOfAction(callSite: String): Reruns =
    WriteRecorder.current.filter(_.isWithinAWrite && !isCalledByDeltaLake) match {
      case Some(recorder) => if (recorder.isRestartable) Reruns.IF_LOST else Reruns.NEVER
      case None => if (callSite.startsWith("foreach")) Reruns.IF_LOST else Reruns.FREELY
    }

  private def isCalledByDeltaLake: Boolean =
    Thread.currentThread.getStackTrace.exists(_.getClassName.startsWith(DeltaLake))
}
