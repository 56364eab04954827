package carpool.spark.scratch

import java.io.{ByteArrayInputStream, ByteArrayOutputStream}
import java.nio.file.{Files, Path}
import java.nio.file.StandardOpenOption.APPEND

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.link.Digest
import carpool.shuffle.worker.storage.Folders
import carpool.spark.common.Settings
import carpool.spark.plan.LocalSpark
import carpool.spark.scratch.Damage.assertNoticed
import carpool.spark.task.{BlockSource, PartFormat, PartScanExec}
import org.apache.spark.{SparkEnv, TaskContext}
import org.apache.spark.carpool.{CheckedRowQueues, StableRecords}
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.python.HybridRowQueue
import org.apache.spark.sql.functions.udf
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** Each test damages a kind of temporary file between its writing and its reading. */
class ScratchFilesTest {
  import ScratchFilesTest._

  @Test
  def aCheckedStreamNoticesEveryFlippedBitAndEveryCut(): Unit = {
    val file = new ByteArrayOutputStream
    Using.resource(new CheckedOutput(file)) { out =>
      out.write(Bytes, 0, 50)
      out.flush()
      out.write(Bytes, 50, 50)
    }
    val whole = file.toByteArray
    def read(bytes: Array[Byte]) = new CheckedInput(new ByteArrayInputStream(bytes)).readAllBytes()

    assertThat(read(whole)).isEqualTo(Bytes.take(100))
    assertNoticed("two streams")(read(whole ++ whole))
    for (at <- whole.indices) {
      assertNoticed(s"a cut at $at")(read(whole.take(at)))
      for (bit <- 0 until 8)
        assertNoticed(s"bit $bit at $at")(read(whole.updated(at, (whole(at) ^ 1 << bit).toByte)))
    }
  }

  @Test
  def anAggregatesSpillIsVerified(): Unit = withCrampedSpark { spark =>
    for (damage <- Damage.All) {
      val struck = udf { (id: Long) =>
        if (id == Rows - 1) Damage.spills.foreach(damage.strike)
        id
      }
      spark.session.udf.register("struck", struck)
      val rows = s"SELECT struck(id) AS k FROM range(0, $Rows, 1, 1)"
      assertNoticed(damage)(
        spark.session.sql(s"SELECT k, max(xxhash64(k)) FROM ($rows) GROUP BY k").collect()
      )
    }
  }

  @Test
  def theSpillOfAProgramsSortIsVerified(): Unit = withCrampedSpark { spark =>
    for (damage <- Damage.All) assertNoticed(damage) {
      spark.session.sparkContext.parallelize(0 until Rows, 1).foreachPartition { ids =>
        val records = ids.map { id =>
          if (id == Rows - 1) Damage.spills.foreach(damage.strike)
          (id, new Random(id).nextBytes(64))
        }
        val stable = new StableRecords(TaskContext.get(), SparkEnv.get.serializer)
        stable.sort(records, Ordering.Int.asInstanceOf[Ordering[Any]]).foreach(_ => ())
      }
    }
  }

  @Test
  def theRowsThatWaitForAPythonFunctionAreVerified(@TempDir folder: Path): Unit =
    withCrampedSpark { spark =>
      CheckedRowQueues.install()
      def passRows(damage: Option[Damage], name: String) =
        spark.session.sparkContext.parallelize(Seq(1), 1).foreach { _ =>
          val memory = classOf[TaskContext].getMethod("taskMemoryManager").invoke(TaskContext.get())
          val queue = HybridRowQueue(
            memory.asInstanceOf[org.apache.spark.memory.TaskMemoryManager],
            new java.io.File(name),
            1
          )
          val row = new UnsafeRow(1)
          row.pointTo(Bytes, 64)
          try {
            (1 to Rows).foreach(_ => queue.add(row))
            damage.foreach(it => Folders.list(Path.of(name)).forEach(it.strike))
            (1 to Rows).foreach(_ => require(queue.remove() == row))
          } finally queue.close()
        }

      passRows(None, s"$folder")
      Damage.All.foreach(damage => assertNoticed(damage)(passRows(Some(damage), s"$folder")))
    }

  @Test
  def theCopyOfAnotherJobsOutputIsVerified(@TempDir folder: Path): Unit = withCrampedSpark {
    spark =>
      val frame = spark.session.sql(s"SELECT xxhash64(id) AS x FROM range(0, $Rows, 1, 1)")
      frame.write.parquet(s"$folder/out")
      val part = Folders.list(folder.resolve("out")).asScala.find(_.toString.endsWith(".parquet"))
      def scan(damage: Option[Damage]) = spark.session.withActive {
        val source = new StrikingSource(Files.readAllBytes(part.get), damage)
        val columns = DataTypeUtils.toAttributes(frame.schema)
        PartScanExec(columns, PartFormat.Parquet(frame.schema), Seq(0), Vector(source))
          .execute()
          .count()
      }

      assertThat(scan(None)).isEqualTo(Rows.toLong)
      Damage.All.foreach(damage => assertNoticed(damage)(scan(Some(damage))))
  }

  @Test
  def aFileThatWasDamagedBeforeItIsAdoptedIsRefused(@TempDir folder: Path): Unit =
    for (damage <- Damage.All) {
      val file = Files.write(folder.resolve("part"), Bytes)
      VerifiedCopy.adopt(file, Digest.of(Bytes)).close()
      damage.strike(Files.write(file, Bytes))
      assertNoticed(damage)(VerifiedCopy.adopt(file, Digest.of(Bytes)))
    }

  @Test
  def aShippedFileMayBeRewrittenByItsJobButNotByTheDisk(@TempDir folder: Path): Unit = {
    def verifyAfter(change: Path => Any) = {
      val (files, file) = (new UnpackedFiles, Files.write(folder.resolve("rates"), Bytes))
      files.add(file, Bytes, () => Bytes)
      change(file)
      files.verify()
    }

    verifyAfter(_ => ())
    verifyAfter(Files.delete)
    verifyAfter(Files.write(_, Bytes, APPEND))
    verifyAfter(Files.write(_, Bytes.reverse))
    Damage.All.foreach(damage => assertNoticed(damage)(verifyAfter(damage.strike)))
    assertNoticed("a block of zeros")(verifyAfter { file =>
      val time = Files.getLastModifiedTime(file)
      Files.setLastModifiedTime(Files.write(file, new Array[Byte](Bytes.length)), time)
    })
  }
}

private object ScratchFilesTest {
  private val Rows = 200000
  private val Bytes = new Random(1).nextBytes(200000)

  private def withCrampedSpark(body: LocalSpark => Unit): Unit = {
    val spillsEarly = "spark.shuffle.spill.initialMemoryThreshold" -> "65536"
    Using.resource(new LocalSpark(LocalSpark.Cramped ++ Settings.Engine :+ spillsEarly: _*))(body)
  }

  /** Closing its stream, which happens once the copy is written, damages that copy. */
  private final class StrikingSource(bytes: Array[Byte], damage: Option[Damage])
      extends BlockSource {
    override def open() = new ByteArrayInputStream(bytes) {
      override def close(): Unit = for {
        file <- Folders.list(Path.of(sys.props("java.io.tmpdir"))).asScala
        if file.getFileName.toString.matches("part\\d+\\.parquet")
        if file.toFile.length == bytes.length && Files.readAllBytes(file).sameElements(bytes)
      } damage.foreach(_.strike(file))
    }
  }
}
