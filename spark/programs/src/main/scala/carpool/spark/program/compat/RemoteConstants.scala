package carpool.spark.program.compat

import scala.collection.mutable

import com.google.common.collect.MapMaker
import org.apache.spark.TaskContext
import org.apache.spark.scheduler.carpool.ExecutorCall
import org.apache.spark.util.TaskCompletionListener

/**
 * Copies a [[Constant]] as it is now from the executors that cached it, for a reader whose own
 * differs. Spark does the same when a task reads another executor's block.
 *
 * A copy is not `==` to the reader's constant. So only a task that reads several partitions of one
 * cache gets one, as after `coalesce`, which in Spark gets copies too. See
 * journal/bugs/cache-that-refers-to-a-lazy-table-or-a-singleton-is-refused.md.
 */
object RemoteConstants {
  private val loaders = new MapMaker().weakValues.makeMap[Long, ProgramClassLoader]()

  private final class Reader(val program: Long) {
    val copies = mutable.Map.empty[(String, String, Long), Option[AnyRef]]
  }

  private val reader = ThreadLocal.withInitial(() => Option.empty[Reader])

  /**
   * Call it on the thread of each of a program's tasks.
   *
   * @param program the same in all executors, and different for each program
   */
  def enter(
      task: TaskContext,
      program: Long,
      loader: ProgramClassLoader,
      mayCopy: Boolean
  ): Unit = {
    loaders.put(program, loader)
    reader.set(Option.when(mayCopy)(new Reader(program)))
    task.addTaskCompletionListener((_ => reader.remove()): TaskCompletionListener)
  }

  /** None unless all executors whose constant has ever had that state agree on its present one. */
  private[compat] def copyOf(owner: String, path: String, state: Long): Option[AnyRef] =
    reader.get.flatMap { mine =>
      val program = mine.program
      mine.copies.getOrElseUpdate(
        (owner, path, state), {
          val all = ExecutorCall.onAllPeers(() => present(program, owner, path, state)).flatten
          if (all.map(_._1).distinct.size == 1) all.head._2.map(WholeObjects.fromBytes) else None
        }
      )
    }

  /** Its state, and its bytes if it can be copied. */
  private def present(program: Long, owner: String, path: String, state: Long) = for {
    loader <- Option(loaders.get(program))
    constant <- loader.constants.named(owner, path) if constant.hasHad(state)
  } yield constant.noteState() -> WholeObjects.toBytes(constant, MaxBytes)

  private val MaxBytes = 1 << 20
}
