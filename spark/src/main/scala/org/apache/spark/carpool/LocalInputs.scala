package org.apache.spark.carpool

import java.io.FileNotFoundException
import java.nio.file.{Files, Path => LocalPath}

import scala.util.Try

import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapred.{FileSplit => OldFileSplit}
import org.apache.hadoop.mapreduce.lib.input.{CombineFileSplit, FileSplit}
import org.apache.spark.rdd.{HadoopPartition, NewHadoopPartition, RDD}
import org.apache.spark.sql.execution.datasources.FilePartition
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDDPartition

/**
 * Some of the local files that a stage's tasks read for themselves. On a machine that does not share
 * their disk, `ignoreMissingFiles` would make Spark take them all for deleted, and give no rows.
 *
 * @param samples for each device, a few files that existed when the stage was made
 */
final case class LocalInputs(samples: List[List[String]]) {

  /** For a task. One file of each device is enough, since others may really have been deleted. */
  def requireReachable(): Unit =
    for (files <- samples if !files.exists(file => Files.exists(LocalPath.of(file)))) {
      throw new FileNotFoundException(
        s"a node cannot see ${files.head}, which the program's own node has. Every node reads " +
          "these files for itself, so put them on a file system that all nodes share."
      )
    }
}

object LocalInputs {
  val NoFiles: LocalInputs = LocalInputs(Nil)

  private val MaxFilesOfADevice = 20

  /** Those that these RDDs and their ancestors read. */
  def of(rdds: Seq[RDD[_]]): LocalInputs = {
    val paths = rdds.flatMap(leavesOf).flatMap(_.partitions).flatMap(filesOf).map(_.toUri)
    val files = paths.filter(_.getScheme == "file").map(uri => LocalPath.of(uri.getPath)).distinct
    val samples = files
      .groupBy(_.getParent)
      .toList
      .groupMap { case (folder, _) => Try(Files.getAttribute(folder, "unix:dev")).toOption }(_._2)
      .values
      .map(_.flatten.sorted.iterator.filter(Files.exists(_)).take(MaxFilesOfADevice))
    LocalInputs(samples.map(_.map(_.toString).toList).filter(_.nonEmpty).toList.sortBy(_.head))
  }

  private def leavesOf(rdd: RDD[_]): Seq[RDD[_]] =
    if (rdd.dependencies.isEmpty) Seq(rdd) else rdd.dependencies.flatMap(it => leavesOf(it.rdd))

  private def filesOf(part: Any): Seq[Path] = part match {
    case files: FilePartition => files.files.toSeq.map(_.toPath)
    case source: DataSourceRDDPartition => source.inputPartitions.flatMap(filesOf)
    case old: HadoopPartition => filesOf(old.inputSplit.value)
    case newer: NewHadoopPartition => filesOf(newer.serializableHadoopSplit.value)
    case split: OldFileSplit => Option(split.getPath).toSeq
    case split: FileSplit => Option(split.getPath).toSeq
    case split: CombineFileSplit => Option(split.getPaths).toSeq.flatten
    case _ => Nil
  }
}
