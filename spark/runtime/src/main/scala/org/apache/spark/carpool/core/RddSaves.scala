package org.apache.spark.carpool.core

import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.commit.{AttemptFolders, LocalSaves, StagingFolder, WriteRecorder}
import carpool.spark.commit.StagingFolder.IfExists
import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapred.{FileOutputFormat => OldFileOutputFormat, JobConf}
import org.apache.hadoop.mapred.lib.{LazyOutputFormat => OldLazyOutputFormat}
import org.apache.hadoop.mapreduce.JobContext
import org.apache.hadoop.mapreduce.lib.output.{FileOutputFormat, LazyOutputFormat}
import org.apache.spark.SparkConf
import org.apache.spark.internal.io._
import org.apache.spark.rdd.RDD
import org.apache.spark.util.{SerializableConfiguration, SerializableJobConf}

/**
 * Records `saveAsTextFile` and every other save of an RDD, all of which end in Spark's
 * `SparkHadoopWriter`. One that writes files goes through a [[StagingFolder]]. The reference leaves
 * them out.
 */
object RddSaves {
  private type Settings = HadoopWriteConfigUtil[Any, Any]

  def install(): Unit = {
    Interception.around(BytecodePatch.RddSave) { call =>
      val rdd = call.arguments(0).asInstanceOf[RDD[_]]
      Internals.withSpareIds(rdd.context) {
        // The reference computes the records all the same, since they may add to accumulators.
        WriteRecorder.current.fold(rdd.foreach(_ => ())) {
          save(_, rdd.conf, call.arguments(1).asInstanceOf[Settings]) { settings =>
            call.proceed(call.arguments.updated(1, settings))
          }
        }
      }
      null
    }
  }

  private def save(recorder: WriteRecorder, spark: SparkConf, settings: Settings)(
      write: Settings => Unit
  ): Unit = {
    val job = settings.createJobContext("", 0)
    val isOldApi = settings.isInstanceOf[HadoopMapRedWriteConfigUtil[_, _]]
    val format = formatOf(job, isOldApi)
    val writesFiles = Seq(classOf[OldFileOutputFormat[_, _]], classOf[FileOutputFormat[_, _]])
      .exists(_.isAssignableFrom(format))
    Option(job.getConfiguration.get(FileOutputFormat.OUTDIR)).filter(_ => writesFiles) match {
      case None => recorder.record(new Write("save an RDD with", format.getName))(write(settings))
      case Some(folder) =>
        val fs = new Path(folder).getFileSystem(job.getConfiguration)
        val target = fs.makeQualified(new Path(folder))
        StagingFolder.settleEarlierWrites(recorder, fs, target)
        // The files of two saves have the same names, so two that overlap cannot both be kept.
        val ifExists = if (fs.exists(target)) IfExists.Proceed else IfExists.Fail
        // As in Spark, most formats refuse a target that exists.
        settings.initOutputFormat(job)
        settings.assertConf(job, spark)
        val staging = new StagingFolder(recorder, fs, target, ifExists = ifExists)
        LocalSaves.check(fs, staging, target)
        staging.orAbort {
          val staged = redirected(job.getConfiguration, isOldApi, staging.output)
          write(staged)
          staging.commit(reported = staged.lengths)
        }
    }
  }

  /** A lazy format only makes another's writer wait for the first record. */
  private def formatOf(job: JobContext, isOldApi: Boolean): Class[_] = {
    val conf = job.getConfiguration
    val named: Class[_] =
      if (isOldApi) new JobConf(conf).getOutputFormat.getClass else job.getOutputFormatClass
    val isLazy = Seq(classOf[OldLazyOutputFormat[_, _]], classOf[LazyOutputFormat[_, _]])
      .exists(_.isAssignableFrom(named))
    if (isLazy) conf.getClass(LazyOutputFormat.OUTPUT_FORMAT, named) else named
  }

  private def redirected(
      original: Configuration,
      isOldApi: Boolean,
      output: Path
  ): Settings with ReportedFiles = {
    val conf = new JobConf(original)
    conf.set(FileOutputFormat.OUTDIR, output.toString)
    AttemptFolders.overruleCommitterFactory(conf)
    if (isOldApi) AttemptFolders.overruleOldCommitter(conf)
    if (isOldApi) new OldApiSave(new SerializableJobConf(conf))
    else new NewApiSave(new SerializableConfiguration(conf))
  }
}
