package carpool.spark.program.protocol

import java.io.{File, IOException, InputStream, OutputStream}
import java.nio.file.{Files, Path}
import java.util.concurrent.TimeUnit

import scala.concurrent.duration.FiniteDuration
import scala.jdk.CollectionConverters._

import carpool.metadata.common.UserError
import carpool.node.process.{Descendants, Jvm}
import carpool.shuffle.worker.storage.Folders
import carpool.spark.commit.SubstituteFolder
import carpool.spark.common.Settings.PoolDirProperty
import carpool.spark.program.compat.{ProcessTreeGuard, TryLease}

/**
 * A program's JVM that is a child of this process.
 *
 * @param isWatched whether it is killed if this process stalls, since another try may then start
 * @param isSpare whether it has no program yet, and should prepare itself meanwhile
 */
final class LocalChild(
    val shape: ProgramChild.Shape,
    poolDir: Path,
    isWatched: Boolean,
    isSpare: Boolean = false
) extends ProgramChild {
  import LocalChild._

  // On a full disk the process does not fail at once: it waits a minute for ZooKeeper.
  if (isDiskFull) throw new NodeFault("the program cannot start: its node's disk is full")

  private val scratch = Files.createTempDirectory("application")
  private val substitute = new SubstituteFolder(scratch)
  private val folderAtStart = identityOf(shape.folder)
  private var diskWasFull = false

  private val guard = new ProcessTreeGuard
  if (isWatched) guard.killIfWeStallFor(TryLease.Length)

  private val process =
    try {
      val folder = folderAtStart.fold(substitute.create(shape.folder))(_ => Path.of(shape.folder))
      val properties = Map(PoolDirProperty -> s"$poolDir", SpareProperty -> s"$isSpare")
      val java = Jvm.installed.application(shape.heapBytes, scratch, properties.asJava).asScala
      val command = guard.guarded(MoveChannelAside ++ java)
      val builder = new ProcessBuilder(command.asJava).directory(folder.toFile)
      builder.environment.putAll(shape.variables.asJava)
      builder.start()
    } catch {
      case failure: IOException =>
        guard.close()
        throw failure
    }

  override def requests: InputStream = process.getInputStream
  override def replies: OutputStream = process.getOutputStream
  override def errors: InputStream = process.getErrorStream

  /** Whether it is as a new one would be. Its folder may have been replaced by one of that name. */
  def isFresh: Boolean = process.isAlive && !isDiskFull && Files.isDirectory(scratch) &&
    identityOf(shape.folder) == folderAtStart

  override def awaitEnd(limit: FiniteDuration): Option[ProgramChild.Ending] = {
    diskWasFull = isDiskFull
    Option.when(process.waitFor(limit.toMillis, TimeUnit.MILLISECONDS)) {
      guard.close() // What the program left behind would hold the pipes open.
      val unsaved =
        try { substitute.requireNothingLeft(shape.folder); None }
        catch { case left: UserError => Some(left.getMessage) }
      val site = sys.props.getOrElse("carpool.site", "this machine")
      ProgramChild
        .Ending(process.exitValue, guard.killedForAStall, diskWasFull || isDiskFull, unsaved, site)
    }
  }

  override def kill(): Unit = {
    Descendants.killWith(process)
    guard.close()
  }

  override def close(): Unit = {
    kill()
    process.waitFor()
    Folders.delete(scratch)
  }
}

object LocalChild {

  val SpareProperty = "carpool.spare"

  private val MinFreeBytes = 1L << 20

  /** To descriptors 3 and 4, where nothing that the program or its children print can reach it. */
  private val MoveChannelAside =
    Seq("/bin/sh", "-c", """exec "$@" 3<&0 4>&1 </dev/null >&2""", "sh")

  def poolDir: Path = Path.of(sys.props(PoolDirProperty))

  private def isDiskFull = new File(sys.props("java.io.tmpdir")).getUsableSpace < MinFreeBytes

  private def identityOf(folder: String): Option[AnyRef] =
    try
      Some(Path.of(folder))
        .filter(Files.isDirectory(_))
        .map(Files.readAttributes(_, "unix:dev,ino"))
    catch { case _: IOException => None }
}
