package carpool.spark.common

import scala.util.matching.Regex

import carpool.metadata.jobs.ApplicationSpec

/** The code whose state in a JVM is known to change no job's rows. */
object KnownLibraries {
  private val Packages = Seq(
    "carpool.",
    "com.amazonaws.",
    "io.delta.",
    "org.apache.hadoop.",
    "org.apache.iceberg.",
    "org.apache.spark.",
    "scala.",
    "software.amazon."
  )

  private val ArtifactsByGroup = Seq(
    "org.apache.iceberg" -> "iceberg-(spark-runtime|(aws|azure|gcp)-bundle)",
    "io.delta" -> "delta-(spark|storage|kernel-(api|defaults|unitycatalog))",
    "io.unitycatalog" -> "unitycatalog-(client|hadoop)",
    "org.apache.hadoop" -> "hadoop-(aws|azure)",
    // Anybody may call a jar a bundle. The SDK's has a version such as 2.29.52.
    "software.amazon.awssdk" -> """bundle(?=-2\.\d\d\.\d+\.jar)""",
    "com.amazonaws" -> "aws-java-sdk-bundle",
    "software.amazon.s3.analyticsaccelerator" -> "analyticsaccelerator-s3",
    "org.wildfly.openssl" -> "wildfly-openssl",
    "org.antlr" -> "antlr4-runtime"
  )

  /** As they are published, or with their group in front, as `--packages` names them. */
  private val Jar = ArtifactsByGroup
    .map { case (group, artifacts) => s"(${Regex.quote(group)}_)?$artifacts" }
    .mkString("(", "|", """)([-_]\d[-_.\d]*(Final)?)?\.jar""")
    .r

  /**
   * The SQL settings that every query needs for that to hold. Iceberg would keep a delete file's rows in
   * the executor, with the types of the query that first read them. After a key has been widened they
   * would match no row.
   */
  val NeededSettings: Map[String, String] =
    Map("spark.sql.iceberg.executor-cache.delete-files.enabled" -> "false")

  def haveJar(fileName: String): Boolean =
    Jar.matches(fileName) || ApplicationSpec.MLLIB_JAR.matcher(fileName).matches

  def have(className: String): Boolean = Packages.exists(className.startsWith)
}
