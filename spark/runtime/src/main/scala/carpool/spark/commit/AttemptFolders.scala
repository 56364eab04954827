package carpool.spark.commit

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.mapred.{FileOutputCommitter, JobConf}
import org.apache.hadoop.mapreduce.lib.output.{
  FileOutputCommitterFactory,
  PathOutputCommitterFactory
}

/**
 * Keeps Hadoop's settings from choosing the committer within a [[StagingFolder]]. The pool may run two
 * attempts of a task at once, so each needs a folder of its own, which only a `FileOutputCommitter`
 * is known to give. See journal/checked-saves.md.
 */
object AttemptFolders {

  /** This factory outranks those of single schemes, which Hadoop sets for S3, Azure and Google. */
  def overruleCommitterFactory(settings: Configuration): Unit = settings.set(
    PathOutputCommitterFactory.COMMITTER_FACTORY_CLASS,
    classOf[FileOutputCommitterFactory].getName
  )

  /** With any other committer, a format of `org.apache.hadoop.mapred` writes straight to the output. */
  def overruleOldCommitter(settings: JobConf): Unit =
    if (!settings.getOutputCommitter.isInstanceOf[FileOutputCommitter])
      settings.setOutputCommitter(classOf[FileOutputCommitter])
}
