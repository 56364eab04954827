package carpool.spark.security

import java.nio.channels.FileChannel
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.shuffle.worker.storage.Folders

/** Where this process keeps Unix sockets that no other user can reach. */
private[spark] object PrivateSockets {

  /** Only its owner may enter a temporary folder. It goes with the process's other scratch files. */
  private val real = Files.createTempDirectory("sockets").toRealPath()
  private val descriptor = FileChannel.open(real)

  // Not with Scala's wrapper, whose class would not tell this hook from one that a task has added.
  Runtime.getRuntime.addShutdownHook(new Thread(() => cleanUp()))

  private def cleanUp(): Unit = {
    descriptor.close()
    Folders.delete(real)
  }

  /**
   * A socket's path may have only about 100 bytes, and a node's folder can be deeper than that. So
   * this names the folder by its open descriptor, which the user's other processes can follow too.
   */
  val folder: Path = Folders
    .list(Path.of("/proc/self").toRealPath().resolve("fd"))
    .asScala
    .find(link => Try(Files.readSymbolicLink(link)).toOption.contains(real))
    .get

  /**
   * Moves PySpark's worker daemon, accumulator server and result servers here. On the loopback
   * address any local user could make them fork, block or allocate before they ask for a secret.
   */
  val ForPython: Map[String, String] = Map(
    "spark.python.unix.domain.socket.enabled" -> "true",
    "spark.python.unix.domain.socket.dir" -> s"$folder"
  )
}
