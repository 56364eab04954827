package carpool.spark.commit

import java.io.File
import java.net.URI
import java.nio.file.{Files, Path => LocalPath}

import scala.concurrent.duration.Duration
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.jobs.{DeposedException, ProgramState, Redactor}
import carpool.spark.commit.StagingFolder.IfExists
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, FileSystem, FilterFileSystem, Path, RawLocalFileSystem}
import org.apache.hadoop.fs.permission.FsPermission

/**
 * The folder `out`, and jobs that save to it. Nobody waits for a lock, and nothing is synced.
 *
 * @param isRemote whether it is reached only by Hadoop's calls, as HDFS is
 */
final class SavedFolder(
    dir: LocalPath,
    before: SavedFolder.Tree,
    isRemote: Boolean = false
) {
  import SavedFolder._

  val out: LocalPath = Files.createDirectories(dir).resolve("out")
  put(out, before)

  /** The data that a reader finds. */
  def visible: Tree = contents(out).filterNot(_._1.matches("(.*/)?[._].*"))

  def hidden: Set[String] = contents(dir).keySet.filter(_.contains(".carpool-"))

  /** What a program does before it lists that path. */
  def prepareToRead(relative: String): Unit =
    UnfinishedSaves.settle(files(() => ()), Seq(pathOf(relative)), "reader", Duration.Zero)

  /** On a remote file system, a folder with a file of this name cannot be deleted. */
  var undeletable: Option[String] = None

  /** On a remote file system, another user owns the folder of this name. */
  var anotherUsers: Option[String] = None

  /** `step` runs before each use of a path, and before and after each use of the journal. */
  final class Job {
    private var state = ProgramState.NONE

    def writes: String = state.writes.describe

    def settle(id: String, step: () => Unit): Unit =
      StagingFolder.settleEarlierWrites(beginTry(id, step), files(step), pathOf(""), Duration.Zero)

    def write(save: Save, id: String, step: () => Unit = () => ()): Unit = {
      val staging = new StagingFolder(
        beginTry(id, step),
        files(step),
        pathOf(save.target),
        save.replaced.map(pathOf),
        save.isDynamic,
        save.ifExists,
        Duration.Zero
      )
      val output = LocalPath.of(staging.output.toUri.getPath)
      staging.orAbort {
        for (file <- save.files(id) + ("_SUCCESS" -> "")) {
          step()
          put(output, Map(file))
        }
        staging.commit(save.files(id).size)
      }
    }

    private def beginTry(id: String, step: () => Unit) = {
      state = state.beginTry(id, null)
      def journal(change: ProgramState => ProgramState) = {
        step()
        if (state.tryId != id) throw new DeposedException("job")
        state = change(state)
        try state
        finally step()
      }
      new WriteRecorder(id, new Redactor(java.util.List.of()), journal, () => ())
    }
  }

  private def pathOf(relative: String) = new Path(s"unsynced:${out.resolve(relative)}")

  private def files(step: () => Unit): FileSystem = {
    val tester = Thread.currentThread
    val fs = new RawLocalFileSystem {
      private var last: Path = _ // One call may look its path up several times.
      override def getUri: URI = URI.create("unsynced:///")
      override def setPermission(path: Path, permission: FsPermission): Unit = ()
      override def pathToFile(path: Path): File = {
        val file = super.pathToFile(path)
        if (Thread.currentThread == tester && file.toPath.startsWith(dir) && path != last) {
          last = path
          step()
        }
        file
      }
      override def delete(path: Path, recursive: Boolean): Boolean = {
        def inside = contents(LocalPath.of(path.toUri.getPath)).keys
        !undeletable
          .exists(name => inside.exists(_.endsWith(name))) && super.delete(path, recursive)
      }
      override def getFileLinkStatus(path: Path): FileStatus = getFileStatus(path)
      override def getFileStatus(path: Path): FileStatus = {
        val plain = super.getFileStatus(path) // It would run `ls` for the permissions.
        new FileStatus(plain.getLen, plain.isDirectory, 1, 1, plain.getModificationTime, path) {
          override def getOwner: String = if (anotherUsers.contains(path.getName)) "eve" else "ann"
        }
      }
    }
    fs.initialize(fs.getUri, Settings)
    if (isRemote) new FilterFileSystem(fs) else fs
  }
}

object SavedFolder {
  type Tree = Map[String, String]

  private val Settings = new Configuration(false)

  val Old: Tree = Map("day=1/part-old" -> "old", "day=2/part-old" -> "old")

  /** Its paths are relative to `out`. */
  final case class Save(
      name: String,
      target: String = "",
      replaced: Seq[String] = Nil,
      isDynamic: Boolean = false,
      ifExists: IfExists = IfExists.Proceed,
      folders: Seq[String] = Seq("day=1/", "day=3/")
  ) {
    def files(id: String): Tree = folders.map(folder => s"${folder}part-$id" -> id).toMap

    /** What it leaves if it runs alone, or None if it then fails. */
    def after(before: Tree, id: String): Option[Tree] = {
      def prefix(folder: String) = if (folder.isEmpty) "" else s"$folder/"
      val doomed = replaced.map(prefix) ++ folders.filter(_ => isDynamic)
      val spared = before.filterNot { case (path, _) => doomed.exists(path.startsWith) }
      if (ifExists == IfExists.Proceed || before.isEmpty) {
        Some(spared ++ files(id).map { case (path, text) => prefix(target) + path -> text })
      } else Option.when(ifExists == IfExists.Skip)(before)
    }

    override def toString: String = name
  }

  val Append: Save = Save("append")
  val Overwrite: Save = Save("overwrite", replaced = Seq(""))
  val Dynamic: Save = Save("dynamic overwrite", isDynamic = true)

  val Changes: Seq[Save] = Seq(
    Append,
    Overwrite,
    Dynamic,
    Save("overwrite of a partition", replaced = Seq("day=1"), folders = Seq("day=1/")),
    Save("overwrite of a subfolder", "day=1", Seq("day=1"), folders = Seq("")),
    Save("append to a subfolder", "day=1", folders = Seq(""))
  )

  val Creations: Seq[Save] = Seq(
    Append,
    Overwrite,
    Dynamic,
    Save("default mode", ifExists = IfExists.Fail),
    Save("ignore mode", ifExists = IfExists.Skip)
  )

  def contents(folder: LocalPath): Tree =
    if (!Files.exists(folder)) Map.empty
    else
      Using.resource(Files.walk(folder)) {
        _.iterator.asScala
          .filter(Files.isRegularFile(_))
          .map(file => s"${folder.relativize(file)}" -> Files.readString(file))
          .toMap
      }

  def put(folder: LocalPath, files: Tree): Unit = files.foreach { case (name, text) =>
    Files.createDirectories(folder.resolve(name).getParent)
    Files.writeString(folder.resolve(name), text)
  }
}
