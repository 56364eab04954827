package carpool.spark.submit

import carpool.link.PoolSecret
import carpool.metadata.common.{Json, UserError}
import carpool.metadata.jobs.MetastoreSettings.{CATALOG, NO_METASTORE}
import carpool.metadata.login.Tokens
import carpool.metadata.spec.PoolSpec
import carpool.spark.hadoop.FileSystems
import carpool.spark.lake.Metastore
import carpool.spark.process.CommandMain
import carpool.spark.security.Kerberos
import java.io.{ByteArrayOutputStream, DataOutputStream}
import java.net.URLClassLoader
import java.nio.file.{Files, Path}
import java.util.ServiceLoader
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.security.token.delegation.AbstractDelegationTokenIdentifier
import org.apache.hadoop.security.{Credentials, UserGroupInformation}
import org.apache.spark.SparkConf
import org.apache.spark.carpool.core.Internals
import org.apache.spark.security.HadoopDelegationTokenProvider
import scala.jdk.CollectionConverters._
import scala.util.Try

/**
 * `POOLDIR FOLDER OUTPUT PRINCIPAL KEYTAB KEY=VALUE...`: logs in with the keytab, or with the user's
 * ticket if that is empty, and has Spark's own providers fetch delegation tokens. FOLDER has the job's
 * XML files. OUTPUT gets the `Tokens` as JSON, unless those settings do not ask for Kerberos.
 * A mistake of the user's goes to FOLDER/refusal, since a renewal words it otherwise than a submission.
 */
object TokensMain {

  /** The default of HDFS and of Hive, for tokens whose providers do not know. */
  private val UsualLifeMillis = 24 * 3600 * 1000L

  def main(args: Array[String]): Unit = CommandMain.run {
    System.setOut(System.err) // The standard output is the program's.
    val Seq(poolDir, folder, output) = args.toSeq.take(3).map(Path.of(_)): @unchecked
    Thread.currentThread.setContextClassLoader(
      new URLClassLoader(Array(folder.toUri.toURL), getClass.getClassLoader)
    )
    // In client mode Spark would leave the metastore to a driver that has the ticket itself.
    val spark = new SparkConf(false).set("spark.submit.deployMode", "cluster")
    spark.setAll(args.drop(5).map(_.split("=", 2)).map(it => it(0) -> it(1)))
    val hadoop = Internals.hadoopSettingsOf(spark)
    FileSystems.Settings.foreach { case (key, value) => hadoop.set(key, value) }
    try
      if (Kerberos.isAskedForBy(hadoop)) {
        Kerberos.configure(hadoop)
        val user = logIn(principal = args(3), keytab = args(4))
        val (credentials, bytes) = (new Credentials, new ByteArrayOutputStream)
        val expiresAtMillis = fetch(spark, hadoop, credentials)
        credentials.writeTokenStorageToStream(new DataOutputStream(bytes))
        val tokens = Tokens.encrypt(
          user.getUserName,
          user.getShortUserName,
          expiresAtMillis,
          bytes.toByteArray,
          PoolSecret.load(PoolSpec.secretDir(poolDir))
        )
        Files.write(output, Json.toBytes(tokens))
      }
    catch { case e: UserError => Files.writeString(folder.resolve("refusal"), e.getMessage) }
  }

  private def logIn(principal: String, keytab: String): UserGroupInformation = {
    if (keytab.nonEmpty) Kerberos.logInWithKeytab(principal, keytab)
    Kerberos.whyNoTicket.foreach(why => throw new UserError(s"$why, or give --keytab."))
    UserGroupInformation.getLoginUser
  }

  /** Gives the time at which the first of them expires. */
  private def fetch(spark: SparkConf, hadoop: Configuration, into: Credentials): Long = {
    val secured =
      Metastore.namedIn(hadoop).filter(_ => hadoop.getBoolean("hive.metastore.sasl.enabled", false))
    val expiries = ServiceLoader
      .load(classOf[HadoopDelegationTokenProvider])
      .asScala
      .toSeq
      .filter(provider => provider.serviceName != "hive" || secured.nonEmpty)
      .filter(_.delegationTokensRequired(spark, hadoop))
      .flatMap { provider =>
        val before = into.numberOfTokens
        val expiry = FileSystems.explaining("fetch delegation tokens for", provider.serviceName) {
          provider.obtainDelegationTokens(hadoop, spark, into)
        }
        if (into.numberOfTokens == before) explain(provider.serviceName, spark, hadoop, secured)
        expiry
      }
    val lastDays = into.getAllTokens.asScala.map(it => Try(it.decodeIdentifier).toOption).collect {
      case Some(token: AbstractDelegationTokenIdentifier) => token.getMaxDate
    }
    (expiries ++ lastDays :+ (System.currentTimeMillis + UsualLifeMillis)).min
  }

  /** A provider only logs its failure, so this asks the service again. */
  private def explain(
      service: String,
      spark: SparkConf,
      hadoop: Configuration,
      metastore: Option[Metastore]
  ): Unit = service match {
    case "hive" if !spark.getOption(CATALOG).contains(NO_METASTORE) =>
      metastore.get.probe(hadoop)
      throw new UserError(
        s"the Hive metastore at ${metastore.get.address} gave no delegation token"
      )
    case _ =>
  }
}
