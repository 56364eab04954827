package carpool.spark.kept

import java.nio.charset.StandardCharsets.UTF_8

import scala.collection.mutable
import scala.concurrent.ExecutionContext
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.link.{Digest, Meter}
import carpool.shuffle.health.NodeTracker
import carpool.shuffle.protocol.{DropRuns, Messages, RunRequest, StoredTables}
import carpool.shuffle.retention.RunRetention

/** Has the nodes delete the runs of the tables that are gone. For the loop. */
final class DroppedTables(pod: NodeTracker)(implicit onLoop: ExecutionContext) {
  private val control = new Meter
  private val asked = mutable.Set.empty[Int]

  /** A node that is away learns of them from a later call. */
  def keepOnly(tables: Set[String]): Unit = {
    val tags = tables.map(name => Int.box(DroppedTables.tagOf(name)))
    val drop = DropRuns.newBuilder.setAllBut(StoredTables.newBuilder.addAllTags(tags.asJava))
    val request = Messages.runs(new Digest(0, 0), RunRequest.newBuilder.setDrop(drop))
    for (node <- pod.members.asScala.map(_.node) if pod.isReachable(node) && asked.add(node))
      pod.call(node, request, control).asScala.onComplete(_ => asked -= node)
  }
}

object DroppedTables {

  /** The id of a family, by which a node can tell the table that its runs are of. */
  def tagged(family: Digest, table: String): Digest = RunRetention.withTable(family, tagOf(table))

  /** Two tables with the same tag only keep each other's runs until they expire. */
  private[kept] def tagOf(table: String): Int = Digest.of(table.getBytes(UTF_8)).low.toInt
}
