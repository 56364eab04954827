package carpool.spark.projection

import scala.collection.concurrent.TrieMap

/** Computes each key's value once, even if several threads ask. A value may depend on others. */
private final class Memo[K, V] {
  private final class Cell(compute: () => V) {
    lazy val value: V = compute()
  }

  private val cells = TrieMap.empty[K, Cell]

  def apply(key: K)(compute: => V): V = cells.getOrElseUpdate(key, new Cell(() => compute)).value
}
