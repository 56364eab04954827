package carpool.spark.program.protocol

import java.io.File
import java.lang.ref.Cleaner
import java.nio.file.{Files, Path}
import java.util.concurrent.atomic.AtomicLong

import scala.util.Using

import carpool.metadata.jobs.Redactor
import carpool.shuffle.worker.storage.Folders
import carpool.spark.program.compat.{OwnFileSystems, ProgramClassLoader}
import carpool.spark.scratch.{DamagedFileException, UnpackedFiles}
import carpool.spark.stream.ShippedFiles
import carpool.spark.task.BlockSource
import org.apache.spark.carpool.CodegenCache

/**
 * An application's files, unpacked once by each process that needs them. They are deleted when that
 * process lets go of this object.
 *
 * @param nodeJars those that each node has already. They come after the shipped ones.
 * @param added by name, those that the program added while it ran. A folder's ends in a slash.
 * @param settings those that its tasks see in place of the pool's
 * @param python the interpreter for its Python functions
 * @param redactor knows the job's passwords
 */
final class Workspace(
    files: ShippedFiles,
    val nodeJars: NodeJars,
    added: Map[String, Seq[BlockSource]],
    settings: Seq[(String, String)],
    val python: String,
    val redactor: Redactor
) extends Serializable {
  @transient private var unpacked: UnpackedFiles = _
  @transient private var damage: DamagedFileException = _
  @transient private lazy val replacement =
    new Workspace(files, nodeJars, added, settings, python, redactor)

  @transient lazy val folder: Path = {
    val made = Files.createTempDirectory("application")
    Workspace.deleteAfter(this, made)
    unpacked = files.unpackInto(made)
    def write(name: String, read: () => Array[Byte]): Unit = {
      val (file, bytes) = (made.resolve(name), read())
      Files.createDirectories(file.getParent)
      Files.write(file, bytes).toFile.setExecutable(true)
      unpacked.add(file.normalize, bytes, read)
    }
    added.foreach {
      case (name, _) if name.endsWith("/") => Files.createDirectories(made.resolve(name))
      case (name, stretches) => write(name, Workspace.joined(stretches))
    }
    Workspace.Modules.foreach { case (name, bytes) => write(name, () => bytes) }
    Workspace.collectNowAndThen(files.bytes)
    made
  }

  /**
   * Throws if one of its files is damaged, or ever was: classes and Python workers may have read that
   * file, and they outlive a task. A worker reports damage that it finds by making `.damaged`.
   */
  def verify(): Unit = {
    try {
      if (Files.exists(folder.resolve(".damaged")))
        throw new DamagedFileException("Python found that one of its temporary files had changed")
      unpacked.verify()
    } catch { case found: DamagedFileException => synchronized { damage = found } }
    Option(synchronized(damage)).foreach(throw _)
  }

  /** This one, or after damage another that unpacks the same files afresh. */
  def intact(): Workspace = {
    try latest.verify()
    catch { case _: DamagedFileException => () }
    latest
  }

  private def latest: Workspace = if (synchronized(damage) == null) this else replacement.latest

  @transient lazy val classLoader: ProgramClassLoader = {
    val loader = new ProgramClassLoader(
      (searchPath(".jar") ++ nodeJars.locate()).map(_.toUri.toURL),
      getClass.getClassLoader,
      settings,
      folder
    )
    Workspace.cleaner.register(this, CodegenCache.evictionOf(loader))
    Workspace.closeAfter(this, loader.fileSystems)
    loader
  }

  def pythonPath: String =
    (searchPath(".zip", ".egg", ".whl") ++ sys.env.get("PYTHONPATH")).mkString(File.pathSeparator)

  /** The program's own file is the first that was shipped, and so prevails over its libraries. */
  private def searchPath(archives: String*): Seq[Path] =
    folder +: (files.names ++ added.keys.toSeq.sorted).distinct
      .filter(name => !name.contains('/') && archives.exists(name.endsWith))
      .map(folder.resolve)
}

object Workspace {

  /** Spark starts the first in place of PySpark's own daemon: see `Settings.Applications`. */
  private val Modules =
    Seq("daemon", "checks", "spills", "classes", "keys").map { module =>
      val name = s"carpool_$module.py"
      name -> Using.resource(getClass.getResourceAsStream(name))(_.readAllBytes())
    }

  private def joined(stretches: Seq[BlockSource]): () => Array[Byte] = () =>
    Array.concat(stretches.map(stretch => Using.resource(stretch.open())(_.readAllBytes())): _*)

  private val cleaner = Cleaner.create()
  private val bytesSinceCollection = new AtomicLong
  private val BytesBetweenCollections = 256L << 20

  /**
   * An executor may go for hours without a full collection, and would meanwhile keep the files of
   * every program that has ended.
   */
  private def collectNowAndThen(unpackedBytes: Long): Unit =
    if (bytesSinceCollection.addAndGet(unpackedBytes) > BytesBetweenCollections) {
      bytesSinceCollection.set(0)
      System.gc()
    }

  private def closeAfter(owner: AnyRef, fileSystems: OwnFileSystems): Unit =
    cleaner.register(owner, () => fileSystems.close())

  private def deleteAfter(owner: AnyRef, folder: Path): Unit =
    cleaner.register(owner, () => Folders.delete(folder))
}
