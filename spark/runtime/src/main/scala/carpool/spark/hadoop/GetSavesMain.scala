package carpool.spark.hadoop

import java.nio.file.Path

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.catalog.Shard
import carpool.metadata.common.UserError
import carpool.spark.process.{CommandMain, Progress}

/** `POOLDIR JOB FINGERPRINT DIR SHARD`: the part of `carpool get` to a local folder that needs Hadoop. */
object GetSavesMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    val record =
      Using.resource(Pool.connect(Path.of(args(0))))(_.journal.job(args(1)).orElseThrow())
    if (record.completeOutput.fingerprint != args(2))
      throw new UserError(s"job '${args(1)}' has just been run again: try again")
    val files = Shard.parse(args(4)).of(SavedFiles.in(record.output.saves).asJava).asScala
    val saved = new SavedFiles(record.job)
    Using.resource(Progress.onTerminal()) { progress =>
      for (((save, file), index) <- files.zipWithIndex) {
        progress.show(s"fetching saved file ${index + 1} of ${files.size}")
        saved.fetch(save, file, Path.of(args(3)))
      }
    }
  }
}
