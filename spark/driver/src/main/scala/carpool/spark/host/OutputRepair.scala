package carpool.spark.host

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success, Try, Using}

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import carpool.node.client.Uploader
import org.apache.spark.internal.Logging

/**
 * Keeps two copies of the output that a running program has written so far. The program may go on
 * for hours, and the pool repairs only what has been committed. Thread-safe.
 *
 * @param written gives those files, with the holders that they were written to
 * @param onMoved is told of the files that have got other holders, and may block
 */
private[spark] final class OutputRepair(
    podContext: HostContext,
    written: () => Seq[StoredFile],
    onMoved: Seq[StoredFile] => Unit = _ => ()
) extends AutoCloseable
    with Logging {
  import podContext.onLoop

  /** The latest holders of each file, by its digest and its first holders. */
  private val holders =
    mutable.Map.empty[(Digest, java.util.List[Integer]), java.util.List[Integer]]
  @volatile private var isClosed = false

  podContext.loop.execute(() => watch(repairedAt = health))
  podContext.loop.execute(() => checkRegularly())

  /**
   * Blocks until enough holders have confirmed each file, and gives the files with those.
   * Throws a `UserError` if one is lost, or cannot be kept in two failure domains.
   *
   * @param printed what the program printed, which is stored only when it has ended
   */
  def confirmed(printed: Option[StoredFile] = None): Seq[StoredFile] = synchronized {
    val files = written() ++ printed
    def latest = files.map(withLatestHolders)
    def remember(now: java.util.List[StoredFile]): Unit = {
      val moved = now.asScala.toSeq.diff(latest)
      holders ++= files.map(key).zip(now.asScala.map(_.holders))
      if (moved.nonEmpty) Try(onMoved(moved)).failed.foreach(warn)
    }
    if (files.nonEmpty)
      Using.resource(new Uploader(podContext.pool))(_.confirmForJob(latest.asJava, remember))
    latest
  }

  override def close(): Unit = isClosed = true

  private def key(file: StoredFile) = (file.digest, file.holders)

  private def withLatestHolders(file: StoredFile) =
    holders.get(key(file)).fold(file)(file.withHolders)

  /** Blocks. It takes no lease, since each of those makes every node review its store. */
  private def lacksACopy: Boolean = synchronized(written().map(withLatestHolders))
    .flatMap(file => file.holders.asScala.map(_ -> file.digest))
    .groupMap(_._1)(_._2)
    .map { case (node, digests) => Try(podContext.store.lacking(node, digests.asJava)) }
    .exists(_.flatMap(answer => Try(answer.join())).toOption.exists(!_.isEmpty))

  /** A disk can lose or damage a file while its node stays up. */
  private def checkRegularly(): Unit = podContext.loop.schedule(
    OutputRepair.CheckMillis,
    () =>
      if (!isClosed)
        podContext.background(Try(if (lacksACopy) confirmed(): Unit)).foreach { outcome =>
          outcome.failed.foreach(warn)
          checkRegularly()
        }
  )

  private def warn(failure: Throwable): Unit =
    logWarning(s"could not repair a running program's output, and will try again: $failure")

  /** Changes whenever a node leaves or returns. */
  private def health: Seq[(Int, Boolean)] =
    podContext.pod.membership.membersAndNeighbours.asScala.toVector.map { node =>
      (podContext.pod.network.outages(node), podContext.pod.isReachable(node))
    }

  private def watch(repairedAt: Seq[(Int, Boolean)]): Unit = if (!isClosed) {
    val now = health
    if (now == repairedAt) podContext.loop.schedule(OutputRepair.PollMillis, () => watch(now))
    else
      podContext.background(Try(confirmed())).foreach {
        case Success(_) => watch(now)
        case Failure(e) =>
          warn(e)
          podContext.loop.schedule(OutputRepair.RetryMillis, () => watch(repairedAt = Nil))
      }
  }
}

private[spark] object OutputRepair {
  private val PollMillis = 250L
  private val CheckMillis = 10000L
  private val RetryMillis = 5000L
}
