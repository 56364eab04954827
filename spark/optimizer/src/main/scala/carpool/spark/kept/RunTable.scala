package carpool.spark.kept

import scala.collection.mutable

import carpool.spark.runs.Slice

/**
 * The holders and the size of each run of a family. A wide pod has a million, so each takes only three
 * places in arrays. See journal/driver-loop.md.
 */
private[kept] final class RunTable {
  import RunTable._

  private val columns = mutable.Map.empty[Slice, Column]

  /** There are few sets of holders, and equal lists are the same object. */
  private val holderLists = mutable.Map.empty[List[Int], List[Int]]

  def slices: Seq[Slice] = columns.keys.toSeq

  def partitionsWith(slice: Slice): Int = columns.get(slice).fold(0)(_.holders.count(_ != null))

  def get(slice: Slice, partition: Int): Option[Copies] =
    columns.get(slice).filter(_.has(partition)).map(_(partition))

  def update(slice: Slice, partition: Int, copies: Copies): Unit = {
    val column = columns.getOrElseUpdate(slice, new Column)
    column.makeRoomFor(partition)
    column.holders(partition) = holderLists.getOrElseUpdate(copies.nodes, copies.nodes)
    column.bytes(partition) = copies.bytes
  }

  /** Call it before [[update]], for each copy that a node has listed. */
  def noteRows(slice: Slice, partition: Int, rows: Long): Unit = {
    val column = columns.getOrElseUpdate(slice, new Column)
    column.makeRoomFor(partition)
    column.copiesDiffer ||= column.has(partition) && column.rows(partition) != rows
    column.rows(partition) = rows
  }

  /**
   * Whether the slice's runs can have exactly so many rows between them. If some partitions have none,
   * only an excess shows.
   */
  def mayHaveRows(slice: Slice, rows: Long, partitions: Int): Boolean = {
    val column = columns(slice)
    val listed = column.rows.sum
    !column.copiesDiffer && (listed == rows || listed < rows && partitionsWith(slice) < partitions)
  }

  /**
   * Gives the runs that a partition has of these slices by then. Neighbours that have the same holders
   * are added up, so there are few. A run that no node has listed has neither holders nor bytes.
   */
  def runsOf(slices: Seq[Slice]): Int => List[Copies] = {
    val chosen = slices.map(columns).toArray
    partition => {
      var sums = List.empty[Copies]
      var next = 0
      while (next < chosen.length) {
        val nodes = chosen(next).holdersOrNone(partition)
        var bytes = 0L
        while (next < chosen.length && (chosen(next).holdersOrNone(partition) eq nodes)) {
          if (chosen(next).has(partition)) bytes += chosen(next).bytes(partition)
          next += 1
        }
        sums ::= Copies(nodes, bytes)
      }
      sums
    }
  }

  /** Gives each copy of their runs as its node, slice and partition. Any one thread may read that. */
  def remove(slices: Seq[Slice]): Iterator[(Int, (Slice, Int))] = for {
    (slice, column) <- slices
      .flatMap(slice => columns.remove(slice).map(slice -> _))
      .toVector
      .iterator
    partition <- column.holders.indices if column.has(partition)
    node <- column.holders(partition)
  } yield node -> (slice, partition)
}

object RunTable {

  /** The nodes that have some runs, and the bytes of one copy. */
  final case class Copies(nodes: List[Int], bytes: Long)

  /** One slice's runs, by partition. */
  private final class Column {
    var holders = Array.empty[List[Int]]
    var bytes = Array.empty[Long]
    var rows = Array.empty[Long]
    var copiesDiffer = false

    def has(partition: Int): Boolean = partition < holders.length && holders(partition) != null

    def apply(partition: Int): Copies = Copies(holders(partition), bytes(partition))

    def holdersOrNone(partition: Int): List[Int] = if (has(partition)) holders(partition) else Nil

    def makeRoomFor(partition: Int): Unit = if (partition >= holders.length) {
      holders = Array.copyOf(holders, partition + partition / 4 + 1)
      bytes = Array.copyOf(bytes, holders.length)
      rows = Array.copyOf(rows, holders.length)
    }
  }
}
