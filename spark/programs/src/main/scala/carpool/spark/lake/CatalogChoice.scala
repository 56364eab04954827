package carpool.spark.lake

import java.nio.file.Files

import scala.jdk.CollectionConverters._

import carpool.metadata.common.UserError
import carpool.metadata.jobs.MetastoreSettings._
import carpool.metadata.jobs.SparkSettings
import carpool.metadata.spec.LocalMetastore
import org.apache.hadoop.conf.Configuration
import org.apache.spark.SparkConf
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.SparkSession

/**
 * Decides whether a program's table names mean a Hive metastore's tables or the pool's. Its code may
 * name the metastore, so the choice is made when it creates its Spark context. One catalog never
 * stands in for another: a program that cannot have the metastore that it names is refused.
 */
final class CatalogChoice(ofPool: LocalMetastore, isReference: Boolean) {
  import CatalogChoice._

  /** The settings that the choice was made from, unless the program has declined any metastore. */
  @volatile private var chosenFrom = Option.empty[Configuration]
  private var hasChosen = false

  /** Call it before the program starts, so that a metastore that is down leaves nothing half done. */
  def checkSubmitted(spark: SparkConf): Unit =
    for (settings <- hiveSettingsOf(spark); metastore <- namedOrLocal(settings))
      open(metastore, settings)

  /** Makes the choice, and enters it in the settings of a new context. */
  def applyTo(spark: SparkConf): Unit = synchronized {
    val settings = hiveSettingsOf(spark)
    val chosen = settings.flatMap(metastoreOf)
    // A program may build its next context from the last one's settings, which hold the last choice.
    if (hasChosen && chosen != Metastore.current) {
      throw new UserError(
        "all Spark contexts of a program must name the same Hive metastore. Name it with --conf"
      )
    }
    chosen.fold(usePool(spark))(useMetastore(_, settings.get, spark))
    Metastore.current = chosen
    chosenFrom = settings
    hasChosen = true
  }

  /** Refuses a session that has asked for Hive, or for another metastore, after the choice. */
  def checkSession(session: SparkSession, valueOf: String => String): Unit = {
    if (!Metastore.isInUse && valueOf(CATALOG) == Hive) throw noMetastore(CATALOG)
    for (settings <- chosenFrom; key <- KEYS.asScala) {
      val now = Seq(valueOf, session.sparkContext.hadoopConfiguration.get(_: String))
        .flatMap(source => valuesOf(key, source(_)).asScala)
      val before = valuesOf(key, settings.get(_)).asScala ++ valuesOf(key, settings.getRaw).asScala
      if (!now.forall(before.contains)) {
        throw SparkSettings.refusal(
          key,
          "the Spark context has chosen its catalog already. Name the metastore with --conf, or " +
            "before the program creates its first SparkContext or SparkSession"
        )
      }
    }
  }

  private def namedOrLocal(settings: Configuration): Option[Metastore] =
    Metastore.namedIn(settings).orElse {
      Option.when(ofPool.exists && !asksForAnother(settings))(Metastore.Local(ofPool))
    }

  private def metastoreOf(settings: Configuration): Option[Metastore] =
    namedOrLocal(settings).orElse {
      if (asksForAnother(settings) || settings.getResource(FILE) != null) {
        throw new UserError(
          s"the job's $FILE or settings ask for a Hive metastore, but do not give its address. " +
            s"Set spark.hadoop.$THRIFT_URIS, or $CATALOG=$NO_METASTORE to use the pool's tables"
        )
      }
      None
    }

  private def open(metastore: Metastore, settings: Configuration): Option[String] = {
    if (isReference) {
      throw new UserError(
        "a job that uses a Hive metastore has no reference, and cannot be replayed without its " +
          "writes, because its tables may have changed since"
      )
    }
    if (EmbeddedDerby.matches(metastore.address)) {
      throw SparkSettings.refusal(
        DATABASE_URL,
        "an embedded Derby metastore admits one process, and would stay on one node's disk. " +
          s"Name a metastore service in $THRIFT_URIS, or create a pool with `up --metastore local`"
      )
    }
    metastore.probe(settings)
  }

  private def useMetastore(
      metastore: Metastore,
      settings: Configuration,
      spark: SparkConf
  ): Unit = {
    val ownWarehouse = open(metastore, settings)
    // Spark's default is in the working folder, which another node or a later run may not have.
    val warehouse = spark
      .getOption(WarehouseKey)
      .orElse(Option(settings.get("hive.metastore.warehouse.dir")))
      .orElse(ownWarehouse)
      .getOrElse(throw new UserError(s"set $WarehouseKey to the folder of the metastore's tables"))
    sys.props ++= metastore.clientProperties
    spark.set(CATALOG, Hive).set(WarehouseKey, warehouse)
  }

  private def usePool(spark: SparkConf): Unit = {
    if (!spark.get(CATALOG, NO_METASTORE).equalsIgnoreCase(NO_METASTORE)) throw noMetastore(CATALOG)
    if (!spark.contains(DefaultCatalogKey) && hasOwnSessionCatalog(spark))
      throw SparkSettings.refusal(
        SessionCatalogKey,
        "without a Hive metastore, short names mean the pool's tables, and not that catalog's. " +
          s"Give the catalog another name, and make that the $DefaultCatalogKey"
      )
    val default = spark.getOption(DefaultCatalogKey).filterNot(_.equalsIgnoreCase("carpool"))
    // Spark's own catalog would lose its tables when the program ends.
    if (default.exists(_.equalsIgnoreCase("spark_catalog"))) throw noMetastore(DefaultCatalogKey)
    spark
      .set(DefaultCatalogKey, default.getOrElse("carpool"))
      .setIfMissing(WarehouseKey, temporaryWarehouse)
  }

  private lazy val temporaryWarehouse = Files.createTempDirectory("warehouse").toUri.toString
}

private object CatalogChoice {
  private val Hive = "hive"
  private val WarehouseKey = "spark.sql.warehouse.dir"
  private val DefaultCatalogKey = "spark.sql.defaultCatalog"
  private val SessionCatalogKey = "spark.sql.catalog.spark_catalog"
  private val SessionCatalogUri = s"$SessionCatalogKey.uri"
  private val EmbeddedDerby = "jdbc:derby:(?!//).*".r

  /** What Spark would give Hive's client. None if the program asks for no metastore. */
  private def hiveSettingsOf(spark: SparkConf): Option[Configuration] =
    Option.unless(spark.getOption(CATALOG).contains(NO_METASTORE)) {
      val settings = Internals.hadoopSettingsOf(spark)
      spark.getAll.foreach { case (key, value) => settings.set(key, value) }
      settings
    }

  /** Whether `spark_catalog` is a plug-in that may keep tables in another place than a metastore. */
  private def hasOwnSessionCatalog(spark: SparkConf): Boolean =
    spark.getOption(SessionCatalogKey).map(_.trim).exists {
      case "org.apache.spark.sql.delta.catalog.DeltaCatalog" => false
      case "org.apache.iceberg.spark.SparkSessionCatalog" =>
        spark.contains(s"$SessionCatalogKey.catalog-impl") ||
        !spark.get(s"$SessionCatalogKey.type", Hive).equalsIgnoreCase(Hive)
      case _ => true
    }

  /** Whether they name a metastore outside the pool, even if only in a way that Spark ignores. */
  private def asksForAnother(settings: Configuration): Boolean =
    nameOne(settings.get(_)) || settings.get(SessionCatalogUri, "").startsWith("thrift:")

  private def noMetastore(key: String) = SparkSettings.refusal(
    key,
    s"the job names no Hive metastore, so its tables are the pool's. Set spark.hadoop.$THRIFT_URIS " +
      s"or ship a $FILE (see docs/lake.md)"
  )
}
