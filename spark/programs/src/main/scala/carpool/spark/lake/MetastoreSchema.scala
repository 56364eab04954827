package carpool.spark.lake

import java.nio.file.Files
import java.sql.{DriverManager, SQLException}
import java.util.Properties
import javax.jdo.JDOHelper

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.common.DurableFiles
import carpool.metadata.jobs.MetastoreSettings.DATABASE_URL
import carpool.metadata.spec.LocalMetastore
import carpool.shuffle.worker.storage.Folders
import org.apache.hadoop.hive.conf.HiveConf
import org.apache.hadoop.hive.conf.HiveConf.ConfVars
import org.apache.hadoop.hive.metastore.HiveMetaStoreClient
import org.apache.hadoop.hive.metastore.txn.TxnDbUtil
import org.datanucleus.api.jdo.JDOPersistenceManagerFactory
import org.datanucleus.store.schema.SchemaAwareStoreManager

/**
 * Creates the database of a local metastore, whole or not at all. Hive would create each of its
 * tables on first use, and programs that start together would collide.
 */
private object MetastoreSchema {
  private val CleanShutdown = "08006"

  def create(metastore: LocalMetastore, user: String, password: String): Unit = {
    val draft = metastore.folder.resolve("draft")
    Folders.delete(draft)
    val url = s"jdbc:derby:${draft.getFileName}"
    val driver = "org.apache.derby.jdbc.EmbeddedDriver"
    val settings = Metastore.derbySettings(s"$url;create=true", driver, user, password)
    createTables(settings)

    val hive = new HiveConf
    settings.foreach { case (key, value) => hive.set(key, value) }
    hive.set(DATABASE_URL, url)
    hive.setVar(ConfVars.METASTOREWAREHOUSE, s"file:${metastore.warehouse}")
    hive.setBoolVar(ConfVars.METASTORE_SCHEMA_VERIFICATION_RECORD_VERSION, true)
    TxnDbUtil.prepDb(hive) // The lock tables, which Iceberg's commits need.
    new HiveMetaStoreClient(hive).close() // It adds the default database and the schema's version.

    try DriverManager.getConnection(s"$url;shutdown=true", user, password)
    catch { case done: SQLException if done.getSQLState == CleanShutdown => () }
    Using.resource(Files.walk(draft))(_.forEach(DurableFiles.sync(_)))
    Files.move(draft, metastore.database)
    DurableFiles.sync(metastore.folder)
  }

  private def createTables(settings: Map[String, String]): Unit = {
    val factory = JDOHelper
      .getPersistenceManagerFactory(
        (settings ++ Map(
          "datanucleus.schema.autoCreateAll" -> "true",
          "datanucleus.identifierFactory" -> ConfVars.METASTORE_IDENTIFIER_FACTORY.getDefaultValue,
          "datanucleus.rdbms.useLegacyNativeValueStrategy" -> "true"
        )).asJava
      )
      .asInstanceOf[JDOPersistenceManagerFactory]
    val context = factory.getNucleusContext
    context.getMetaDataManager.loadMetadataFiles(Array("/package.jdo"), null)
    val classes = context.getMetaDataManager.getClassesWithMetaData.asScala.toSet
    context.getStoreManager
      .asInstanceOf[SchemaAwareStoreManager]
      .createSchemaForClasses(classes.asJava, new Properties)
    factory.close()
  }
}
