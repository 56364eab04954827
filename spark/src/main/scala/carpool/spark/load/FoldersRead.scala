package carpool.spark.load

import org.apache.spark.sql.execution.datasources.{
  HadoopFsRelation,
  LogicalRelation,
  PartitioningAwareFileIndex
}

import carpool.spark.load.source.LoadedFiles

/** What a table remembers of a program's sources, so that an append does not add their rows again. */
private[spark] object FoldersRead {

  /** Hashes of the folders whose files these scans read by path. Spark has listed those already. */
  def by(scans: Seq[LogicalRelation]): Seq[Long] = scans
    .collect { case LogicalRelation(files: HadoopFsRelation, _, _, _, _) =>
      files.location
    }
    .collect { case listed: PartitioningAwareFileIndex => listed.allFiles() }
    .flatMap(_.flatMap(file => LoadedFiles.hashesOfFolderOf(file.getPath)))
    .distinct
}
