package carpool.spark.host

import scala.concurrent.duration._

import carpool.metadata.spec.NodeSpec

/**
 * Tells whether a program's node may be why the program has failed. A driver leaves a node that is
 * cut off from its peers, but its programs stay, and see that as errors of their own. Thread-safe.
 *
 * @param hasLostItsDriver whether the pod's driver may just have left the node for such a reason
 */
private final class SickNodeWatch(
    podContext: HostContext,
    node: NodeSpec,
    hasLostItsDriver: Boolean
) extends AutoCloseable {
  @volatile private var sickAt = Option.when(hasLostItsDriver)(Deadline.now)
  @volatile private var isClosed = false

  podContext.loop.execute(() => look())

  def wasSickLately: Boolean = sickAt.exists(at => (at + SickNodeWatch.Memory).hasTimeLeft())

  override def close(): Unit = isClosed = true

  private def look(): Unit = if (!isClosed) {
    if (podContext.pod.network.isExcluded(node.id)) sickAt = Some(Deadline.now)
    podContext.loop.schedule(SickNodeWatch.LookMillis, () => look())
  }
}

private object SickNodeWatch {
  private val LookMillis = 500L

  /** A program may take this long to give up and end. */
  private val Memory = 30.seconds
}
