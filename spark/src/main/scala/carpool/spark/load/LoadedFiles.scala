package carpool.spark.load

import java.net.InetAddress
import java.nio.file.{Files, Path => LocalPath}

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import org.apache.hadoop.fs.{FileSystem, LocalFileSystem, Path}
import org.apache.spark.sql.execution.datasources.PartitionedFile

import carpool.link.Digest
import carpool.pool.{Table, UserError}
import carpool.pool.catalog.{FileConventions, LoadHistory, SourceFiles}
import carpool.pool.catalog.LoadHistory.SeenFile
import carpool.spark.hadoop.FileSystems

/**
 * What a load has found out about a file in a `key=value` folder.
 *
 * @param rootNames see [[LoadHistory.Root]]
 * @param isNew whether its rows are to be stored
 * @param isRemembered whether the table knows this version of it in this root already
 */
private final case class FileIdentity(
    place: FilePlace,
    rootNames: Seq[Long],
    seen: SeenFile,
    isNew: Boolean,
    isRemembered: Boolean = false
)

/**
 * Decides which of a source's files a table has had. A file in a `key=value` folder is known by its
 * path from those folders down, and by a digest of its content:
 *
 *   - If the table has had both together, from any root, the file is passed over.
 *   - If the table has had other content at that path in the same root, the load is refused.
 *   - Otherwise the file is new.
 *
 * A file is not read while its [[FileVersions version]] is one that the table remembers.
 *
 * @param table the one that the rows are to join, if any
 * @param shard the index of the shard that is being loaded, if any
 */
final class LoadedFiles(table: Option[Table], shard: Option[Int], workers: Workers) {
  import LoadedFiles._

  private val history = table.fold(LoadHistory.EMPTY)(_.history)
  private val loaded = table.toSeq.flatMap(_.loadedStamps.asScala).map(_.longValue).toSet
  private val earlier = new EarlierLoads(table, loaded)
  private val digests = TrieMap.empty[(Path, Long), Digest]

  def conventions: FileConventions = history.conventions

  /** The loads by releases that noted no conventions, the latest first. */
  def earlierLoads: Seq[SourceFiles] = earlier.sources.reverse

  /** The source's new files. It throws a `UserError` if a file has changed since it was loaded. */
  def newIn(source: Source): Source = {
    val placed = source.files.flatMap { file =>
      FilePlace.of(file.toPath, source.folderColumns).map(file -> _)
    }
    val roots = placed.map(_._2.root).distinct.map(root => root -> rootAt(root, source)).toMap
    val judged = workers.map(placed) { case (file, place) =>
      identify(source, file, place, roots(place.root))
    }
    // Two files that are in one source are two, though they are alike, whenever each has arrived.
    val present = judged.filter(file => roots(file.place.root).knows(file)).map(_.seen.stamp).toSet
    val identities = judged.map { file =>
      val root = roots(file.place.root)
      if (file.isNew || root.knows(file) || !present(file.seen.stamp)) file
      else {
        val stamp = root.stampOfTwin(file.seen.stamp)
        val seen = new SeenFile(file.seen.path, file.seen.version, stamp, file.seen.isEarlier)
        file.copy(seen = seen, isNew = !loaded(stamp))
      }
    }
    earlier.requireNoneUnknown(source, placed.map(_._1).zip(identities))
    source.identified(placed.map(_._1.toPath).zip(identities).toMap)
  }

  /** A hash of each file's name and content, for the files of `all` that `fresh` was taken from. */
  def stampsOf(all: Source, fresh: Source): Map[Path, Long] =
    workers
      .map(all.files) { file =>
        val stamp = fresh.identities.get(file.toPath).map(_.seen.stamp)
        file.toPath -> stamp.getOrElse(stampOf(file.toPath.getName, digestOf(fresh, file)))
      }
      .toMap

  private def identify(source: Source, file: PartitionedFile, place: FilePlace, root: Root) = {
    val (path, version) = (hash(place.below), source.versions.of(file))
    def identity(stamp: Long, isEarlier: Boolean) = {
      val seen = new SeenFile(path, version, stamp, isEarlier)
      FileIdentity(place, root.names, seen, isNew = !loaded(stamp))
    }
    lazy val digest = digestOf(source, file)
    lazy val stamp = stampOf(place.below, digest)
    def earlierStamp = earlier.stampOf(source, file, digest)(loaded(stamp))

    val before = root.files.getOrElse(path, Nil)
    val unchanged = before.find(_.version == version)
    if (unchanged.nonEmpty)
      identity(unchanged.get.stamp, unchanged.get.isEarlier).copy(isRemembered = true)
    else if (before.isEmpty) earlierStamp.map(identity(_, isEarlier = true)).getOrElse {
      if (!loaded(stamp)) earlier.requireNoCopy(file.toPath, path)
      identity(stamp, isEarlier = false)
    }
    else {
      val candidates = Iterator(earlier.stampByTime(source, file)) ++
        Iterator(stamp, root.stampOfTwin(stamp)) ++ earlierStamp
      val same = candidates
        .flatMap(candidate => before.find(_.stamp == candidate))
        .nextOption()
        .getOrElse(throw changed(file.toPath, before.head.stamp))
      identity(same.stamp, same.isEarlier)
    }
  }

  private def digestOf(source: Source, file: PartitionedFile): Digest = {
    val path = file.toPath
    digests.getOrElseUpdate(
      (path, source.versions.of(file)),
      source.versions.reading(file)(read(path.getFileSystem(source.conf), path))
    )
  }

  /**
   * A local folder is the same if its machine has the same name, or if it has the same inode, as a
   * share does wherever it is mounted. A link to it is another name for it.
   */
  private def rootAt(root: Path, source: Source): Root =
    FileSystems.explaining("open", root.toString) {
      val files = root.getFileSystem(source.conf)
      val (real, names) = files match {
        case local: LocalFileSystem =>
          val named = local.pathToFile(root).toPath
          val (real, machine) = (named.toRealPath(), s"$hostName ${shard.mkString}")
          val inode = Files.getAttribute(real, "unix:ino")
          (real.toString, Seq(s"$machine $named", s"$machine $real", s"$inode $real"))
        case _ =>
          // One file system can have several URIs, so its root's own path is a name too.
          val real = files.resolvePath(root)
          val id = FileVersions.idOf(files.getFileStatus(root)).map(_ + " " + real.toUri.getPath)
          (real.toString, Seq(root.toString, real.toString) ++ id)
      }
      val hashes = names.distinct.map(hash)
      val seen = history.filesIn(hashes.map(Long.box).asJava).asScala.map { case (path, all) =>
        path.longValue -> all.asScala.toSeq.filter(file => loaded(file.stamp))
      }
      Root(real, hashes, seen.toMap)
    }

  private def changed(file: Path, stamp: Long): UserError = {
    val segment = table.get.segments.asScala.find { segment =>
      segment.loadedFolders.asScala.exists(_.fileStamps.contains(stamp))
    }
    val reload = segment.fold("")(it => s", or ${howToReload(table.get, it.id)}")
    new UserError(
      s"${ReadErrors.shown(file.toString)} is not as it was when ${table.get.name} had it, so its " +
        s"rows could be added twice. If they are all new, give the file a new name$reload"
    )
  }
}

private object LoadedFiles {

  /** @param files those that the table has had, by the hashes of their paths */
  private final case class Root(real: String, names: Seq[Long], files: Map[Long, Seq[SeenFile]]) {
    def knows(file: FileIdentity): Boolean = files.get(file.seen.path).exists(_.nonEmpty)

    /** For a file whose own stamp is that of another file of the same source. */
    def stampOfTwin(stamp: Long): Long = hash(s"$stamp $real")
  }

  private lazy val hostName = Try(Files.readString(LocalPath.of("/proc/sys/kernel/hostname")).trim)
    .getOrElse(InetAddress.getLocalHost.getHostName)

  private def hash(text: String): Long = Digest.hasher.putString(text).finish.low

  private def stampOf(path: String, content: Digest): Long =
    Digest.hasher.putString(path).putDigest(content).finish.low

  def howToReload(table: Table, segmentId: String): String =
    s"else run `carpool drop ${table.name} --segment ${segmentId.takeRight(8)}` and append all " +
      "the files of that segment again"

  def read(files: FileSystem, file: Path): Digest = FileSystems.explaining("read", file.toString) {
    val (hasher, buffer) = (Digest.hasher, new Array[Byte](256 << 10))
    Using.resource(files.open(file)) { in =>
      Iterator.continually(in.read(buffer)).takeWhile(_ >= 0).foreach(hasher.put(buffer, 0, _))
    }
    hasher.finish
  }
}
