package carpool.spark.load.source

import scala.jdk.CollectionConverters._

import carpool.metadata.catalog.LoadHistory

/**
 * Tells which of the roots in a table's history are a given folder. The same path is presumed to be
 * the same folder, whichever host read it. That is enough to refuse an append, but a sync removes
 * rows only where it is certain. Roots are known by their indexes in the history.
 */
private[load] final class RecordedRoots(history: LoadHistory) {
  val all: IndexedSeq[LoadHistory.Root] = history.roots.asScala.toIndexedSeq

  private val byName = all.indices
    .flatMap(index => all(index).names.asScala.map(_.longValue -> index))
    .groupMap(_._1)(_._2)
  private val byPath = all.indices.groupBy(all(_).path)

  /** Those that are this folder, unless a load in shards has shown them to be another machine's. */
  def presumed(root: SourceRoot): Seq[Int] = {
    val named = withAnyOf(root.names)
    val alike = (named ++ byPath.getOrElse(root.path.toString, Nil)).distinct
    val several = alike.filter(all(_).isOneOfSeveral)
    Seq(several.filter(isOnHostOf(root)), several.intersect(named)).find(_.nonEmpty) match {
      case Some(own) =>
        (own ++ alike.filter(isOnHostOf(root)) ++ named.diff(several)).distinct
      case None => alike
    }
  }

  /** Machines that were set up alike may agree even in an inode, and containers in a host's name. */
  def certain(root: SourceRoot): Seq[Int] = {
    val (several, single) = presumed(root).partition(all(_).isOneOfSeveral)
    val (named, ofHost) = (withAnyOf(root.names).toSet, several.filter(isOnHostOf(root)))
    def isSame(index: Int) =
      isOnHostOf(root)(index) || named(index) && (several.isEmpty || all(index).host == null)
    single.filter(isSame) ++ ofHost.filter(_ => ofHost.size == 1)
  }

  /** The other records of the same folder, such as those that other hosts made of a share. */
  def namesakesOf(index: Int): Seq[Int] =
    withAnyOf(all(index).names.asScala.toSeq.map(_.longValue)).filterNot(all(_).isOneOfSeveral)

  private def withAnyOf(names: Seq[Long]): Seq[Int] =
    names.flatMap(byName.getOrElse(_, Nil)).distinct

  private def isOnHostOf(root: SourceRoot)(index: Int) = root.host.contains(all(index).host)
}
