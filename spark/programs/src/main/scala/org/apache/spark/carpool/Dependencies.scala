package org.apache.spark.carpool

import java.nio.file.{Files, Path}

import org.apache.spark.SparkConf
import org.apache.spark.deploy.SparkHadoopUtil
import org.apache.spark.util.{DependencyUtils, Utils}

/** Fetches a program's files with the code of Spark's own spark-submit. Both give local paths. */
final class Dependencies(conf: SparkConf, hadoopSettings: Map[String, String]) {
  private lazy val hadoop = {
    val all = SparkHadoopUtil.newConfiguration(conf)
    hadoopSettings.foreach { case (key, value) => all.set(key, value) }
    all
  }

  /** @param source a URI or a pattern */
  def download(source: String, folder: Path): Seq[String] =
    Utils.stringToSeq(DependencyUtils.resolveGlobPaths(source, hadoop)).map { uri =>
      val into = Files.createTempDirectory(folder, "").toFile
      Utils.resolveURI(DependencyUtils.downloadFile(uri, into, conf, hadoop)).getPath
    }

  def packages(): Seq[String] = {
    def setting(name: String) = conf.getOption(s"spark.jars.$name")
    DependencyUtils.resolveMavenDependencies(
      packagesTransitive = true,
      setting("excludes").orNull,
      setting("packages").orNull,
      setting("repositories").orNull,
      setting("ivy").orNull,
      setting("ivySettings")
    )
  }
}
