package carpool.spark.scratch

import java.io.RandomAccessFile
import java.nio.file.Path

import scala.util.Using

import carpool.spark.common.Failures
import org.apache.spark.SparkEnv
import org.junit.jupiter.api.Assertions.{assertThrows, assertTrue}

/** What a disk may do to a file. */
sealed abstract class Damage(change: RandomAccessFile => Unit) extends Serializable {
  def strike(file: Path): Unit = Using.resource(new RandomAccessFile(file.toFile, "rw"))(change)
}

object Damage {
  case object FlippedBit
      extends Damage({ file =>
        file.seek(file.length / 2)
        val byte = file.read()
        file.seek(file.length / 2)
        file.write(byte ^ 4)
      })

  case object Truncation extends Damage(file => file.setLength(file.length / 2))

  val All: Seq[Damage] = Seq(FlippedBit, Truncation)

  def assertNoticed(what: Any)(body: => Any): Unit = {
    val failure = assertThrows(classOf[Exception], () => { body; () }, s"$what")
    assertTrue(
      Failures.causes(failure).exists(_.isInstanceOf[DamagedFileException]),
      s"$what: ${Failures.causes(failure)}"
    )
  }

  /** The files that the running Spark has spilled. */
  def spills: Seq[Path] = {
    val blocks = SparkEnv.get.blockManager.diskBlockManager.getAllFiles()
    blocks.filter(_.getName.startsWith("temp_")).map(_.toPath)
  }
}
