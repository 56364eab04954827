package carpool.spark.window

import scala.util.{Random, Using}

import carpool.spark.common.Settings
import carpool.spark.plan.LocalSpark
import carpool.spark.scratch.Damage
import org.apache.commons.lang3.reflect.MethodUtils
import org.apache.spark.carpool.InlineTask
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.{TaskContext, TaskKilledException}
import org.junit.jupiter.api.Assertions.assertThrows
import org.junit.jupiter.api.Test

class OverflowFileTest {
  private val Rows = 20000

  @Test
  def aKilledTaskStopsReadingItsPartition(): Unit =
    Using.resource(new LocalSpark(Settings.Engine.toSeq: _*)) { _ =>
      InlineTask.run {
        val file = new OverflowFile(1)
        for (_ <- 1 to Rows) file.add(UnsafeRow.createFromByteArray(16, 1))
        val reader = file.newReader()
        MethodUtils.invokeMethod(TaskContext.get(), "markInterrupted", "cancelled")
        assertThrows(classOf[TaskKilledException], () => for (_ <- 1 to Rows) reader.next())
        file.delete()
      }
    }

  @Test
  def aReaderThatStopsBeforeTheEndStillGetsNoDamagedRow(): Unit =
    Using.resource(new LocalSpark(Settings.Engine.toSeq: _*)) { _ =>
      for (damage <- Damage.All) InlineTask.run {
        val (file, row, random) = (new OverflowFile(7), new UnsafeRow(7), new Random(1))
        for (_ <- 1 to Rows) {
          row.pointTo(random.nextBytes(64), 64)
          file.add(row)
        }
        val reader = file.newReader()
        Damage.spills.foreach(damage.strike)

        Damage.assertNoticed(damage)((1 to Rows * 3 / 4).foreach(_ => reader.next()))
        file.delete()
      }
    }
}
