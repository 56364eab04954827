package carpool.spark.task

import java.io.{ByteArrayInputStream, IOException, InputStream, OutputStream}
import java.nio.file.{Files, Path}
import java.util.concurrent.{
  CompletableFuture,
  CompletionException,
  ConcurrentHashMap,
  ThreadLocalRandom
}
import java.util.concurrent.TimeUnit.MILLISECONDS
import java.util.concurrent.atomic.AtomicInteger

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._
import scala.util.{DynamicVariable, Using}

import carpool.link.{Digest, Meter, RefusedException, UnixCalls}
import carpool.metadata.spec.{NodeSpec, StoredFile}
import carpool.node.process.Jvm
import carpool.node.store.{Receipt, StoreClient}
import carpool.planner.Limits
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.output.Part
import carpool.shuffle.protocol.DiskBudget
import carpool.shuffle.worker.{LocalShuffle, PieceStream}
import carpool.spark.runs.{NodeRuns, RunHost}

/** The node that a task works as: its files, and its daemon behind a Unix socket. */
final class LocalNode private (override val spec: NodeSpec) extends RunHost {
  private val calls = new UnixCalls(
    sys.props.get(Jvm.SOCKET_PROPERTY).fold(spec.localSocket)(Path.of(_))
  )
  private val store = new StoreClient(calls)

  def name: String = spec.name

  @volatile private var knownFolders = new NodeFolders(spec.dataFolders.asScala.toSeq)

  @volatile private var foldersExpiryNanos = System.nanoTime()

  /**
   * Only the daemon knows which disks have failed or been added. It is asked again for each task, so
   * that a retry avoids a failed disk, and now and then during a long one.
   */
  private def folders: NodeFolders = {
    val nowNanos = System.nanoTime()
    if (nowNanos - foldersExpiryNanos >= 0) {
      val inUse = await(store.dataFolders(spec.id)).asScala.toSeq
      if (inUse != knownFolders.all) knownFolders = new NodeFolders(inUse)
      foldersExpiryNanos = nowNanos + LocalNode.FoldersLifeNanos
    }
    knownFolders
  }

  override def exchange: LocalShuffle = new LocalShuffle(
    folders.stages,
    request => await(calls.call(spec.id, request, new Meter)),
    () => ThreadLocalRandom.current().nextLong(),
    // An executor that many nodes share has less heap than their memories add up to.
    math.min(
      Limits.taskBufferBytes(spec.memoryBytes, spec.cores),
      Runtime.getRuntime.maxMemory / 64
    )
  )

  private[task] val runs = new NodeRuns(this)

  override def freeDiskBytes(): Long = await(store.stats(spec.id)).freeBytes

  override def scratchFor(bytes: Long): (Path, Int) = {
    val spills = folders.spills
    val disk = spills.chooseIndex(bytes)
    spills.all.get(disk) -> disk
  }

  override def holds(stage: Digest): Boolean =
    !Files.notExists(knownFolders.stages.find(stage.hex))

  @volatile private var isFull = false
  private val tasks = new AtomicInteger

  /** Runs a task as this node. Threads that it starts inherit that. */
  def work[T](body: => T): T = {
    if (isFull) await(measureDisk())
    foldersExpiryNanos = System.nanoTime()
    tasks.incrementAndGet()
    try LocalNode.working.withValue(this)(body)
    finally tasks.decrementAndGet()
  }

  /** Spills ask nobody for room, so the daemon measures them and tasks stop when none is left. */
  private def watchDisk(): Unit =
    (if (tasks.get > 0) measureDisk() else CompletableFuture.completedFuture(null))
      .whenCompleteAsync(
        (_, _) =>
          try runs.tidy(isFull)
          finally watchDisk(),
        CompletableFuture.delayedExecutor(500, MILLISECONDS)
      )

  private def measureDisk() = store.stats(spec.id).thenAccept(disk => isFull = disk.freeBytes == 0)

  watchDisk()

  def requireRoom(): Unit =
    if (isFull) throw new StageFailure(FailureKind.DISK, s"the disk of ${spec.name} is full")

  /** Verified. The daemon fetches a chunk that is damaged, or that this node does not hold. */
  def chunk(file: StoredFile): InputStream =
    intact(file)
      .orElse {
        val latest = LocalNode.holders.value.getOrElse(file.digest, Nil).map(Int.box)
        val located = file.withHolders((latest ++ file.holders.asScala).distinct.asJava)
        val sentBytes =
          try await(store.copy(spec.id, located)).toLong
          catch {
            case gone: StageFailure if gone.blame == FailureKind.GONE =>
              throw gone.withMissingFile(file.digest)
          }
        if (sentBytes > 0) LocalNode.fetches.value.foreach(_.update(file.digest, sentBytes))
        intact(file)
      }
      .getOrElse {
        throw new StageFailure(
          FailureKind.NODE,
          s"${spec.name} can't read ${file.name} from its disk"
        )
      }

  /** Where its disks may have the file. Nothing there has been verified. */
  private[task] def pathsOf(file: StoredFile): Iterator[Path] = folders.blobs(file.digest)

  private def intact(file: StoredFile): Option[InputStream] =
    pathsOf(file).flatMap(intact(file, _)).nextOption()

  private def intact(file: StoredFile, path: Path): Option[InputStream] =
    try {
      if (file.bytes > LocalNode.MaxBytesInMemory)
        Some(PieceStream.of(path, file.bytes, file.digest))
      else
        Some(LocalNode.read(path))
          .filter(Digest.of(_) == file.digest)
          .map(new ByteArrayInputStream(_))
    } catch { case _: IOException => None }

  /** Has `write` make a file and count its rows, and returns once the daemon has synced it. */
  def keep(position: Long)(write: OutputStream => Long): Part.File = withScratchFile { file =>
    val name = file.getFileName.toString
    val out =
      new HashedOutput(Files.newOutputStream(file), () => await(store.hashSoFar(spec.id, name)))
    val rows = Using.resource(out)(write)
    val part = new Part.File(out.digest, Files.size(file), rows, position)
    await(store.keep(spec.id, name, part.digest, part.bytes))
    part
  }

  /** A receipt only saves work after a fault, so a task goes on without it. */
  def addReceipt(list: Digest, receipt: Receipt): Unit =
    store.addReceipt(spec.id, list, receipt).exceptionally(_ => null).join()

  /** Gives `body` a path that is free, and deletes whatever it leaves there. */
  def withScratchFile[T](body: Path => T): T = {
    val file = folders.staging.choose(0).resolve(s"part-${java.util.UUID.randomUUID()}")
    try body(file)
    finally Files.deleteIfExists(file)
  }

  private def await[T](answer: CompletableFuture[T]): T =
    try answer.join()
    catch {
      case e: CompletionException =>
        val blame = e.getCause match {
          case refused: RefusedException if refused.code == DiskBudget.FULL => FailureKind.DISK
          case refused: RefusedException if refused.code == StoreClient.GONE => FailureKind.GONE
          case _ => FailureKind.NODE
        }
        throw StageFailure.of(e, blame)
    }
}

object LocalNode {
  private val ReadSliceBytes = 1 << 20
  private val FoldersLifeNanos = MILLISECONDS.toNanos(500)

  /** A larger chunk is read twice instead: once to verify it, and then a window at a time. */
  private val MaxBytesInMemory = 64L << 20

  private val nodes = new ConcurrentHashMap[Int, LocalNode]
  private val working = new DynamicVariable[LocalNode](null)
  private val fetches = new DynamicVariable(Option.empty[TrieMap[Digest, Long]])
  private val holders = new DynamicVariable(Map.empty[Digest, Seq[Int]])
  @volatile private var specs: Int => NodeSpec = _

  /** Says where nodes are described, before any task runs. */
  def serve(specOf: Int => NodeSpec): Unit = {
    specs = specOf
    nodes.clear()
  }

  def of(node: Int): LocalNode = nodes.computeIfAbsent(node, id => new LocalNode(specs(id)))

  /** Only inside [[LocalNode.work]]. */
  def current: LocalNode = working.value

  /**
   * For the chunks that `body`, or a thread that it starts, fetches.
   *
   * @param latestHolders are asked before those that a file names
   * @param fetched is given the bytes on the link for each
   */
  private[task] def fetching[T](
      latestHolders: Map[Digest, Seq[Int]],
      fetched: TrieMap[Digest, Long]
  )(body: => T): T =
    holders.withValue(latestHolders)(fetches.withValue(Some(fetched))(body))

  /** In slices: every thread keeps a native buffer as large as its largest read, outside the heap. */
  private def read(file: Path): Array[Byte] = Using.resource(Files.newInputStream(file)) { in =>
    val bytes = new Array[Byte](Math.toIntExact(Files.size(file)))
    for (at <- bytes.indices by ReadSliceBytes) {
      in.readNBytes(bytes, at, math.min(ReadSliceBytes, bytes.length - at))
    }
    bytes
  }
}
