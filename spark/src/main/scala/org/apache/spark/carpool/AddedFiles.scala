package org.apache.spark.carpool

import java.net.URI
import java.nio.file.{FileVisitOption, Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.SparkSession
import org.apache.spark.{JobArtifactSet, JobArtifactState, SparkContext, SparkFiles, TaskContext}
import org.apache.spark.util.Utils

/** The files, folders, archives and jars that a program or a notebook's session adds as it runs. */
object AddedFiles {

  /** Spark keeps each session's artifacts in a folder that is named by its UUID. */
  private val SessionFolder = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}".r

  /** Those of the whole program and of the calling thread's session, by their relative paths. */
  def of(sc: SparkContext): Seq[(String, Path)] = {
    val root = Path.of(SparkFiles.getRootDirectory())
    val artifacts = JobArtifactSet.getActiveOrDefault(sc)
    val own = artifacts.state.fold(root)(state => Files.createDirectories(root.resolve(state.uuid)))
    // Spark fetches a jar only for a task of its own.
    for ((address, time) <- artifacts.jars) synchronized {
      if (Files.notExists(own.resolve(Utils.decodeFileNameInURI(new URI(address)))))
        Utils.fetchFile(
          address,
          own.toFile,
          sc.conf,
          sc.hadoopConfiguration,
          time,
          useCache = false
        )
    }
    Seq(root, own).distinct.flatMap(filesIn).toMap.toSeq.sortBy(_._1)
  }

  def folderOf(session: SparkSession): Path =
    Path.of(SparkFiles.getRootDirectory(), s"${FieldUtils.readField(session, "sessionUUID", true)}")

  /**
   * The links at the top are the job's own files, which the nodes have already. Python's compiled
   * modules differ in each try. A folder is listed too, with a slash, since it may be empty.
   */
  private def filesIn(folder: Path): Seq[(String, Path)] = Using
    .resource(Files.list(folder))(_.toList.asScala.toSeq)
    .filterNot(Files.isSymbolicLink)
    .filterNot(top => Files.isDirectory(top) && SessionFolder.matches(s"${top.getFileName}"))
    .flatMap(top => Using.resource(Files.walk(top, FileVisitOption.FOLLOW_LINKS))(_.toList.asScala))
    .filterNot(file => Seq(file, file.getParent).exists(_.endsWith("__pycache__")))
    .collect {
      case file if Files.isRegularFile(file) => s"${folder.relativize(file)}" -> file
      case file if Files.isDirectory(file) => s"${folder.relativize(file)}/" -> file
    }

  /**
   * Until the task ends, `SparkFiles.get` on its thread looks in this folder. Spark joins its root,
   * the id of the thread's session and the name, so the way to the folder stands in for that id.
   */
  def lookIn(folder: Path, task: TaskContext): Unit = {
    val way = Path.of(SparkFiles.getRootDirectory()).toRealPath().relativize(folder.toRealPath())
    val before = SessionOfThread.get
    task.addTaskCompletionListener[Unit](_ => SessionOfThread.set(before))
    SessionOfThread.set(Some(JobArtifactState(s"$way", None)))
  }

  private val SessionOfThread = FieldUtils
    .readField(JobArtifactSet, "currentClientSessionState", true)
    .asInstanceOf[ThreadLocal[Option[JobArtifactState]]]
}
