package carpool.spark.window

import scala.util.Using

import carpool.spark.plan.GreedyOperator.takeAllMemory
import carpool.spark.plan.LocalSpark
import carpool.spark.scratch.Damage
import carpool.spark.sort.SortSteps
import org.apache.commons.lang3.reflect.{FieldUtils, MethodUtils}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType
import org.apache.spark.{TaskContext, TaskKilledException}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.assertThrows
import org.junit.jupiter.api.Test

class PartitionRowsTest {
  import PartitionRowsTest._

  @Test
  def aPartitionMovesToAFileWhileItIsBeingRead(): Unit = inTask { () =>
    val rows = partitions()
    val (ahead, sliding) = (rows.cursor(false), rows.cursor(true))
    for (key <- 0 until 2) {
      assert(rows.next() && rows.endIndex - rows.firstIndex == Rows)
      assertThat(rows.getUsed).isPositive
      assertThat(Damage.spills.size).isZero
      for (index <- rows.firstIndex until rows.endIndex) {
        if (index == rows.firstIndex + 70000) takeAllMemory()
        val back = math.max(rows.firstIndex, index - 5000)
        sliding.forgetBefore(back)
        assert(ahead.at(index).getInt(0) == key && ahead.at(index).getLong(1) == valueOf(index))
        assert(Seq(index, back).forall(i => sliding.at(i).getLong(1) == valueOf(i)))
      }
      assertThat(rows.getUsed).isZero
      assertThat(Damage.spills.size).isOne
    }
    assert(!rows.next() && Damage.spills.isEmpty)
  }

  @Test
  def aKilledTaskStopsReadingItsPartition(): Unit = inTask { () =>
    val cursor = spilled()
    MethodUtils.invokeMethod(TaskContext.get(), "markInterrupted", "cancelled")
    assertThrows(classOf[TaskKilledException], () => for (i <- 0 until Rows) cursor.at(i))
    // Spark would run a killed task again.
    FieldUtils.writeField(TaskContext.get(), "reasonIfKilled", None, true)
  }

  @Test
  def aReaderThatStopsBeforeTheEndStillGetsNoDamagedRow(): Unit =
    for (damage <- Damage.All) inTask { () =>
      val cursor = spilled()
      Damage.spills.foreach(damage.strike)
      Damage.assertNoticed(damage)((0 until Rows * 3 / 4).foreach(cursor.at(_)))
    }
}

private object PartitionRowsTest {
  private val Rows = 400001
  private val Schema = StructType.fromDDL("key int, value bigint")

  private def valueOf(index: Long): Long = index * index * 0x9e3779b97f4a7c15L

  private def inTask(body: () => Unit): Unit = {
    val memory = Seq("spark.testing.memory" -> "50000000", "spark.testing.reservedMemory" -> "0")
    Using.resource(new LocalSpark(memory: _*)) {
      _.session.sparkContext.parallelize(Seq(0), 1).foreach(_ => body())
    }
  }

  /** Two partitions of [[Rows]] rows. */
  private def partitions(): PartitionRows = {
    val rows = Iterator.tabulate(2 * Rows)(i => InternalRow(i / Rows, valueOf(i)))
    new PartitionRows(
      Schema,
      new SortSteps(Nil, Schema, 0).ofRows(rows),
      Array(0),
      Long.MaxValue,
      0
    )
  }

  private def spilled(): PartitionRows#Cursor = {
    val rows = partitions()
    rows.next()
    takeAllMemory()
    rows.cursor(false)
  }
}
