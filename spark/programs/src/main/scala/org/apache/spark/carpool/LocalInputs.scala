package org.apache.spark.carpool

import java.io.FileNotFoundException
import java.nio.file.{Files, Path => LocalPath}

import scala.collection.mutable
import scala.util.Try

import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapred.{FileSplit => OldFileSplit}
import org.apache.hadoop.mapreduce.lib.input.{CombineFileSplit, FileSplit}
import org.apache.spark.NarrowDependency
import org.apache.spark.rdd.{HadoopPartition, NewHadoopPartition, RDD}
import org.apache.spark.sql.execution.datasources.FilePartition
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDDPartition

/**
 * Some of the local files that a stage's tasks read for themselves. On a machine that does not share
 * their disk, `ignoreMissingFiles` would make Spark take them all for deleted, and give no rows.
 *
 * @param samples for each device, a few files that existed when the stage was made, spread over the
 *   names of all
 */
final case class LocalInputs(samples: List[List[String]]) {

  /**
   * For a task. One file of each device that it reads is enough, since others may really have been
   * deleted.
   */
  def requireReachable(own: LocalInputs.Own): Unit =
    for {
      (sample, files) <- samples.zip(own)
      if files.nonEmpty && !(files ++ sample).exists(file => Files.exists(LocalPath.of(file)))
    } throw new FileNotFoundException(
      s"a node cannot see ${sample.head} or the stage's other files, which the program's own node " +
        "had when the stage began. Every node reads these files for itself, so put them on a file " +
        "system that all nodes share, and don't delete them all while they are read."
    )
}

object LocalInputs {

  /** For each of the stage's samples, a few of the files that one task reads from that device. */
  type Own = List[List[String]]

  private val MaxFilesOfADevice = 20

  /**
   * @param rdds all their files are sampled
   * @param reads for each task, the partitions of those RDDs that it computes
   */
  def of(
      rdds: Seq[RDD[_]],
      reads: IndexedSeq[Seq[(RDD[_], Int)]]
  ): (LocalInputs, IndexedSeq[Own]) = {
    val devices = mutable.Map.empty[LocalPath, Option[AnyRef]]
    def deviceOf(folder: LocalPath) =
      devices.getOrElseUpdate(folder, Try(Files.getAttribute(folder, "unix:dev")).toOption)
    def byDevice(partitions: Seq[(RDD[_], Int)]) = partitions
      .flatMap { case (rdd, index) => filesOf(rdd, index) }
      .map(_.toUri)
      .collect { case uri if uri.getScheme == "file" => LocalPath.of(uri.getPath) }
      .distinct
      .groupBy(file => deviceOf(file.getParent))

    val samples = byDevice(rdds.flatMap(rdd => rdd.partitions.indices.map(rdd -> _))).toList
      .map { case (device, files) => device -> spread(files.sorted)(Files.exists(_)) }
      .filter(_._2.nonEmpty)
      .sortBy(_._2.head)
    val own = reads.map(byDevice).map { files =>
      samples.map { case (device, _) => spread(files.getOrElse(device, Nil))(_ => true) }
    }
    LocalInputs(samples.map(_._2)) -> own
  }

  /** The last is among them, since files tend to be handled and deleted in order. */
  private def spread(files: Seq[LocalPath])(isWanted: LocalPath => Boolean): List[String] = files
    .grouped(((files.size + MaxFilesOfADevice - 1) / MaxFilesOfADevice).max(1))
    .flatMap(_.findLast(isWanted))
    .map(_.toString)
    .toList

  private def filesOf(rdd: RDD[_], index: Int): Seq[Path] =
    if (rdd.dependencies.isEmpty) filesOf(rdd.partitions(index))
    else
      rdd.dependencies.flatMap {
        case narrow: NarrowDependency[_] => narrow.getParents(index).flatMap(filesOf(narrow.rdd, _))
        case _ => Nil
      }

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
