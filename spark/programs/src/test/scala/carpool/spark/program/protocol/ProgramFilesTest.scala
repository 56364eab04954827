package carpool.spark.program.protocol

import java.io.IOException
import java.nio.ByteBuffer
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.{Random, Try, Using}

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import carpool.shuffle.worker.storage.Folders
import carpool.spark.scratch.Damage
import carpool.spark.stream.ShippedFiles
import org.junit.jupiter.api.Assertions.assertThrows
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** Damage to the files that a driver keeps for a program, which lose their names once they are open. */
class ProgramFilesTest {
  private val bytes = Random.nextBytes(10000)

  @Test def damagedPrintedLinesAreNotStored(): Unit = for (damage <- Damage.All) {
    val (spool, file) = opening("printed")(new OutputSpool)
    Using.resource(spool) { _ =>
      spool.append(bytes)
      damage.strike(file)

      Damage.assertNoticed(damage)(spool.storeWith(digestOf)(identity))
    }
  }

  @Test def damagedLocalDataReachesNoTask(): Unit = for (damage <- Damage.All) {
    Using.resource(new LocalData(0)) { data =>
      val (held, file) = opening("local-data")(data.hold(new Digest(0, 1), Vector(bytes)))
      damage.strike(file)

      assertThrows(classOf[IOException], () => held.head.get)
    }
  }

  @Test def aDamagedDownloadIsNotUnpacked(@TempDir dir: Path): Unit = for (damage <- Damage.All) {
    val shipped = new StoredFile("rates", Digest.of(bytes), 10000, 0, java.util.List.of())
    val download = Files.write(dir.resolve("download"), bytes)
    damage.strike(download)

    Damage.assertNoticed(damage) {
      ShippedFiles(Seq(shipped), _ => () => Files.newInputStream(download)).unpackInto(dir)
    }
  }

  /** Also gives a path to the file with that prefix that `body` has opened. */
  private def opening[T](prefix: String)(body: => T): (T, Path) = {
    def open = Folders.list(Path.of("/proc/self/fd")).asScala.toSet.filter { descriptor =>
      Try(Files.readSymbolicLink(descriptor).getFileName).toOption.exists(s =>
        s"$s".startsWith(prefix)
      )
    }
    val before = open
    val result = body
    (result, (open -- before).head)
  }

  private def digestOf(buffer: ByteBuffer): Digest = {
    val copy = new Array[Byte](buffer.remaining)
    buffer.get(copy)
    Digest.of(copy)
  }
}
