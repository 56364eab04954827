package carpool.spark.sim

import java.io.{IOException, UncheckedIOException}
import java.nio.file.{Files, Path}
import java.util.concurrent.{CompletableFuture, CompletionException}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.{Digest, RefusedException}
import carpool.metadata.spec.NodeSpec
import carpool.shuffle.protocol.DiskBudget
import carpool.shuffle.worker.ShuffleWorker
import carpool.shuffle.worker.storage.FolderSet

/** The real [[ShuffleWorker]] of a node, with its map outputs and kept runs, on simulated time. */
private final class SimulatedNode(val spec: NodeSpec, events: Events, network: Network) {
  @volatile var process: Process = _
  @volatile var worker: ShuffleWorker = _
  @volatile var isFull = false

  private val budget = new DiskBudget {
    override def reserve(bytes: Long): Unit =
      if (isFull) throw new RefusedException(DiskBudget.FULL, "the disk is full")

    override def release(bytes: Long): Unit = ()
  }

  start()

  def start(): Unit = {
    val life = new Process(events, spec.id)
    process = life
    worker = new ShuffleWorker(
      spec.id,
      FolderSet.of(spec.stages),
      network.callsOf(life),
      network.framesOf(life),
      budget,
      SimulatedNode.BufferBytes,
      0,
      life,
      life.schedule(ShuffleWorker.LAST_FRAMES_MILLIS, _),
      () => events.nowMillis
    )
  }

  def crash(): Unit = {
    process.isAlive = false
    worker.close()
  }

  /** As a real server does, it turns each failure into a refusal. A bug also ends the simulation. */
  def handle(request: Array[Byte]): CompletableFuture[Array[Byte]] =
    worker.handle(request).exceptionally(failure => throw refusalOf(failure))

  private def refusalOf(failure: Throwable): RefusedException = failure match {
    case wrapped: CompletionException => refusalOf(wrapped.getCause)
    case refused: RefusedException => refused
    case _ =>
      if (!failure.isInstanceOf[IOException] && !failure.isInstanceOf[UncheckedIOException])
        events.after(0)(throw failure)
      new RefusedException(RefusedException.UNEXPECTED, s"$failure")
  }

  /** About a third of its stages' and runs' files. They are drawn by size, as some names are random. */
  def someFiles(): Seq[Path] = {
    val salt = events.random.nextLong()
    def isDrawn(bytes: Long) =
      bytes > 0 && Digest.hasher.putLong(salt).putLong(bytes).finish.low % 3 == 0
    Using
      .resource(Files.walk(spec.stages))(_.toList.asScala.toSeq)
      .filter(file => Files.isRegularFile(file) && isDrawn(Files.size(file)))
  }
}

private object SimulatedNode {
  private val BufferBytes = 1L << 20
}
