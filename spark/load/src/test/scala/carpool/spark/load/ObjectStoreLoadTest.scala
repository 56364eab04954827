package carpool.spark.load

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.hadoop.fs.s3a.{S3AFileStatus, S3AFileSystem}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

import carpool.spark.load.source.Survey
import carpool.testing.LocalS3

class ObjectStoreLoadTest extends SourceChanges {
  @Test def filesAreComparedByTheirEtagsAndNotByTheirTimes(): Unit =
    Using.resource(new LocalS3(dir)) { s3 =>
      val spark = commands.loads.spark
      val conf = spark.sparkContext.hadoopConfiguration
      s3.hadoopSettings.asScala.foreach { case (key, value) => conf.set(key, value) }
      conf.set("fs.s3a.impl", classOf[S3WithCoarseHead].getName)
      val logs = s"${s3.root}/logs"
      val files = new Path(logs).getFileSystem(conf)
      def put(name: String, id: Int) =
        Using.resource(files.create(new Path(s"$logs/$name")))(_.writeBytes(s"id\n$id\n"))

      put("day=1/a.csv", 10)
      put("day=2/a.csv", 20)
      commands.load("t", logs)
      assertThat(commands.load("t", logs, "--append")).contains("nothing to append")

      val listed = new SourceFinder(spark, Origin(logs)).find(None)
      put("day=2/a.csv", 21)
      assertRefused(Survey.of(listed, commands.workers), "day=2/a.csv changed while it was read")
      assertRefused(commands.load("t", logs, "--append"), "day=2/a.csv", "--sync")
      commands.load("t", logs, "--sync")
      assertIds(10, 21)

      files.rename(new Path(s"$logs/day=1/a.csv"), new Path(s"$logs/day=1/b.csv"))
      assertRefused(commands.load("t", logs, "--append"), "day=1/a.csv", "--sync")
    }
}

/** Like a server that lists times in milliseconds, and rounds them down for a single object. */
class S3WithCoarseHead extends S3AFileSystem {
  override def getFileStatus(path: Path): FileStatus = super.getFileStatus(path) match {
    case file: S3AFileStatus if file.isFile =>
      val timeMillis = file.getModificationTime - 250
      new S3AFileStatus(
        file.getLen,
        timeMillis,
        file.getPath,
        file.getBlockSize,
        file.getOwner,
        file.getEtag,
        null
      )
    case folder => folder
  }
}
