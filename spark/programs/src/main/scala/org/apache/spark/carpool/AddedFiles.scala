package org.apache.spark.carpool

import java.io.{File, InputStream}
import java.net.URI
import java.nio.file.{FileVisitOption, Files, Path}
import java.nio.file.LinkOption.NOFOLLOW_LINKS
import java.util.UUID

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._
import scala.util.Using
import scala.util.chaining._

import carpool.shuffle.worker.storage.Folders
import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.SparkSession
import org.apache.spark.{JobArtifactSet, SparkContext, SparkFiles}
import org.apache.spark.util.Utils

/** The files, folders, archives and jars that a program or a notebook's session adds as it runs. */
object AddedFiles {

  /** Spark keeps each session's artifacts in a folder that is named by its UUID. */
  private val SessionFolder = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}".r

  /** By the path of the program's own copy. */
  private val added = TrieMap.empty[Path, AddedFile]

  private val byOriginal = TrieMap.empty[Path, AddedFile]

  private lazy val originals = Utils.createTempDir(namePrefix = "added").toPath

  /** Watches how Spark copies and unpacks what is added. For the program's own process. */
  def install(): Unit = {
    Interception.around(BytecodePatch.FetchAddedFile) { call =>
      val place = call.arguments(1).asInstanceOf[File].toPath.toAbsolutePath.normalize
      if (!place.startsWith(root)) call.proceed()
      else if (call.method.getName == "fetchFile") {
        val source = new URI(s"${call.arguments.head}")
        val name = Utils.decodeFileNameInURI(source)
        fetching(place.resolve(name))(call.proceed())
      } else {
        added.filterInPlace((file, _) => !file.startsWith(place))
        call.proceed().tap(_ => remember(place))
      }
    }
    // The tasks that run in this process share the program's folder, and would fill it once more.
    Interception.around(BytecodePatch.LocalTaskFiles) { call =>
      val (files, archives) = (0, 2)
      call.proceed(call.arguments.updated(files, Map.empty).updated(archives, Map.empty))
    }
  }

  /** Gives `body` one of the files that [[of]] listed, and throws if what it read was damaged. */
  def read[T](file: Path)(body: InputStream => T): T =
    byOriginal.get(file) match {
      case Some(known) => known.read(body)
      case None => Using.resource(Files.newInputStream(file))(body)
    }

  /** For run_script.py. The path may be any. */
  def noteOpenedForWriting(path: String): Unit =
    added.get(Path.of(path).normalize).foreach(_.wasOpenedForWriting = true)

  /** The main program may have read them too. */
  def verifyAll(): Unit = added.values.foreach(_.verifyOwnCopy())

  /** Makes the job's files appear in one of Spark's folders of added files. */
  def link(shipped: Seq[Path], folder: Path): Unit = synchronized {
    shipped.foreach { file =>
      // Spark has already copied those that spark.files names.
      val link = Files.createDirectories(folder).resolve(file.getFileName)
      if (!Files.exists(link)) Files.createSymbolicLink(link, file)
    }
  }

  private def root = Path.of(SparkFiles.getRootDirectory()).toAbsolutePath.normalize

  private def fetching(copy: Path)(fetch: => AnyRef): AnyRef = synchronized {
    if (yieldsToSession(copy)) Files.delete(copy)
    def neighbours =
      if (Files.isDirectory(copy.getParent)) Folders.list(copy.getParent).asScala.toSet
      else Set.empty[Path]
    // Spark also unpacks a tar file, beside its copy.
    val (isTar, before) = (Seq(".tar", ".tar.gz", ".tgz").exists(s"$copy".endsWith), neighbours)
    fetch.tap(_ => (neighbours.filter(it => isTar && !before(it)) + copy).foreach(remember))
  }

  /** A session's own artifact takes the place of the job's file of that name, for that session. */
  private def yieldsToSession(copy: Path): Boolean =
    Files.isSymbolicLink(copy) && SessionFolder.matches(s"${copy.getParent.getFileName}")

  private def remember(made: Path): Unit = Using.resource(Files.walk(made)) {
    _.iterator.asScala
      .filter(file => Files.isRegularFile(file, NOFOLLOW_LINKS) && !isCompiled(file))
      .filterNot(added.get(_).exists(_.isUnwritten))
      .foreach { file =>
        val fresh = new AddedFile(file, originals.resolve(s"${UUID.randomUUID}"))
        byOriginal(fresh.original) = fresh
        added(file) = fresh
      }
  }

  private def isCompiled(file: Path) = Seq(file, file.getParent).exists(_.endsWith("__pycache__"))

  /** Those of the whole program and of the calling thread's session, by their relative paths. */
  def of(sc: SparkContext): Seq[(String, Path)] = {
    val artifacts = JobArtifactSet.getActiveOrDefault(sc)
    val own = artifacts.state.fold(root)(state => Files.createDirectories(root.resolve(state.uuid)))
    // Spark fetches a jar only for a task of its own.
    for ((address, time) <- artifacts.jars) synchronized {
      val copy = own.resolve(Utils.decodeFileNameInURI(new URI(address)))
      if (Files.notExists(copy) || yieldsToSession(copy))
        Utils.fetchFile(
          address,
          own.toFile,
          sc.conf,
          sc.hadoopConfiguration,
          time,
          useCache = false
        )
    }
    Seq(root, own).distinct.flatMap(it => filesIn(it) ++ originalsOf(it)).toMap.toSeq.sortBy(_._1)
  }

  /**
   * The id of the calling thread's session, if that is a notebook's. Other sessions must see neither
   * its artifacts nor what its functions leave in their working folder.
   */
  def isolatedSession(sc: SparkContext): Option[String] =
    JobArtifactSet.getActiveOrDefault(sc).state.map(_.uuid)

  def folderOf(session: SparkSession): Path =
    Path.of(SparkFiles.getRootDirectory(), s"${FieldUtils.readField(session, "sessionUUID", true)}")

  /** The files that were added to the folder, even if the program has since removed its copies. */
  private def originalsOf(folder: Path): Seq[(String, Path)] = added.toSeq.collect {
    case (own, file) if own.startsWith(folder) && !isOfASession(folder.relativize(own)) =>
      s"${folder.relativize(own)}" -> file.original
  }

  private def isOfASession(relative: Path): Boolean =
    relative.getNameCount > 1 && SessionFolder.matches(s"${relative.getName(0)}")

  /**
   * The links at the top are the job's own files, which the nodes have already. Python's compiled
   * modules differ in each try. A folder is listed too, with a slash, since it may be empty.
   */
  private def filesIn(folder: Path): Seq[(String, Path)] = Using
    .resource(Files.list(folder))(_.toList.asScala.toSeq)
    .filterNot(Files.isSymbolicLink)
    .filterNot(top => Files.isDirectory(top) && SessionFolder.matches(s"${top.getFileName}"))
    .flatMap(top => Using.resource(Files.walk(top, FileVisitOption.FOLLOW_LINKS))(_.toList.asScala))
    .filterNot(isCompiled)
    .collect {
      case file if Files.isRegularFile(file) => s"${folder.relativize(file)}" -> file
      case file if Files.isDirectory(file) => s"${folder.relativize(file)}/" -> file
    }
}
