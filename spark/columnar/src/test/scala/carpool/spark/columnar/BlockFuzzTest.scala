package carpool.spark.columnar

import java.io.ByteArrayInputStream
import java.lang.management.ManagementFactory

import scala.util.{Random, Using}

import carpool.link.MalformedException
import carpool.spark.columnar.RandomRows.Everything
import com.sun.management.ThreadMXBean
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions.{assertThrows, assertTrue}
import org.junit.jupiter.api.Test

class BlockFuzzTest {
  private val threads = ManagementFactory.getThreadMXBean.asInstanceOf[ThreadMXBean]

  private class Target(val schema: StructType) {
    val samples: Seq[Array[Byte]] =
      for (count <- Seq(1, 4, 20, 70, 300); seed <- 1 to 4)
        yield Blocks.encode(schema, RandomRows(schema, count, seed * count + schema.head.name.##))
    private val project = UnsafeProjection.create(schema)

    /** A fresh decoder, so that all it needs shows as allocation. Its values must be readable. */
    def accepts(bytes: Array[Byte]): Boolean =
      Using.resource(new BlockDecoder(schema, schema.indices.toArray)) { decoder =>
        val batches = decoder.batches(new ByteArrayInputStream(bytes))
        try {
          while (batches.hasNext) {
            val batch = withinBudget(bytes.length)(batches.next())
            Seq(0, batch.numRows / 2, batch.numRows - 1).foreach(i => project(batch.getRow(i)))
          }
          true
        } catch { case _: MalformedException => false }
      }
  }

  private def withinBudget[T](inputBytes: Int)(action: => T): T = {
    val before = threads.getCurrentThreadAllocatedBytes
    try action
    finally {
      val allocated = threads.getCurrentThreadAllocatedBytes - before
      assertTrue(allocated < (8L << 20) + 8192L * inputBytes, s"$allocated for $inputBytes bytes")
    }
  }

  private def mutate(sample: Array[Byte], random: Random): Array[Byte] = {
    // Half of the changes are near the start, where the lengths and tags are.
    val at = random.nextInt(if (random.nextBoolean()) sample.length else sample.length.min(16))
    random.nextInt(6) match {
      case 0 => sample.updated(at, (sample(at) ^ 1 << random.nextInt(8)).toByte)
      case 1 => sample.updated(at, random.nextInt(256).toByte)
      case 2 => sample.updated(at, Seq(0, 1, 64, 127, 128, 254, 255)(random.nextInt(7)).toByte)
      case 3 => sample.patch(at, Seq.fill(random.nextInt(10))(-1: Byte), random.nextInt(10))
      case 4 => sample.patch(at, random.nextBytes(4), 4)
      case _ => sample.take(at)
    }
  }

  @Test def damagedBlocksAreReadOrRefused(): Unit = {
    val inputs = Integer.getInteger("carpool.fuzz.inputs", 20000).intValue
    val targets = Everything.map(field => new Target(StructType(Seq(field)))) :+
      new Target(StructType(RandomRows.Flat.takeRight(3)))
    val random = new Random(1)
    val accepted = (1 to inputs).count { _ =>
      val target = targets(random.nextInt(targets.size))
      var bytes = mutate(target.samples(random.nextInt(target.samples.size)), random)
      while (bytes.nonEmpty && random.nextInt(3) == 0) bytes = mutate(bytes, random)
      target.accepts(bytes)
    }
    assertTrue(accepted > inputs / 20 && accepted < inputs, s"$accepted accepted")
  }

  @Test def aTruncatedBlockIsRefusedEvenWhereItIsSkipped(): Unit = {
    val bytes = Blocks.encode(RandomRows.Flat, RandomRows(RandomRows.Flat, 2000, 1))
    for (length <- 1 until bytes.length by 997)
      assertThrows(
        classOf[MalformedException],
        () => Blocks.decode(RandomRows.Flat, Seq(0), bytes.take(length))
      )
  }

  @Test def anotherVersionIsRefusedByName(): Unit = {
    val error = assertThrows(
      classOf[MalformedException],
      () => Blocks.decode(new StructType(), Array[Byte](2, 1))
    )
    assertTrue(error.getMessage.contains("format 2"))
  }
}
