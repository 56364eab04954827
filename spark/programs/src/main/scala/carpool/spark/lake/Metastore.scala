package carpool.spark.lake

import java.net.ConnectException
import java.sql.Driver
import java.util.Properties

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import carpool.metadata.common.UserError
import carpool.metadata.jobs.MetastoreSettings.{DATABASE_URL, THRIFT_URIS}
import carpool.metadata.spec.LocalMetastore
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.hive.conf.HiveConf
import org.apache.hadoop.hive.conf.HiveConf.ConfVars
import org.apache.hadoop.hive.metastore.HiveMetaStoreClient
import org.apache.hadoop.hive.ql.metadata.Hive

/** A Hive metastore that a program uses. Spark's own Hive catalog does all the work with it. */
sealed trait Metastore {

  /** For messages, so it has no password. */
  def address: String

  /**
   * Connects once, and throws a [[UserError]] if that fails.
   *
   * @return the metastore's own warehouse folder, if it has one
   */
  final def probe(settings: Configuration): Option[String] = {
    val hive = new HiveConf
    settings.asScala.foreach(entry => hive.set(entry.getKey, entry.getValue))
    try connect(hive)
    catch { case NonFatal(failure) => throw unreachable(failure) }
  }

  final def unreachable(failure: Throwable): UserError = {
    // Hive puts the whole stack trace of the cause into its message.
    val reason = ExceptionUtils.getRootCauseMessage(failure).linesIterator.next()
    new UserError(s"cannot reach the Hive metastore at $address. $remedy ($reason)")
  }

  /** System properties that Hive's client needs besides the job's own settings. */
  def clientProperties: Map[String, String] = Map.empty

  protected def remedy: String =
    "Check that it is running, and that the pool's nodes can connect to it"

  protected def connect(settings: HiveConf): Option[String]
}

object Metastore {

  /** That of the program that this process runs. Without one, its tables are the pool's. */
  @volatile var current: Option[Metastore] = None

  def isInUse: Boolean = current.nonEmpty

  /** For a process that outlives its program. Hive keeps a connection for each thread. */
  def disconnect(): Unit = {
    for (metastore <- current) {
      Hive.closeCurrent()
      // The pool's own may have stopped meanwhile, so it is not asked for its properties.
      if (metastore.isInstanceOf[Local]) sys.props --= derbySettings("", "", "", "").keys
    }
    current = None
  }

  def namedIn(settings: Configuration): Option[Metastore] = {
    def valueOf(key: String) = Option(settings.getTrimmed(key)).filter(_.nonEmpty)
    valueOf(THRIFT_URIS).map(Service).orElse(valueOf(DATABASE_URL).map(Database))
  }

  /** A metastore service, which is called through Thrift. */
  final case class Service(address: String) extends Metastore {
    override protected def connect(settings: HiveConf): Option[String] = {
      val client = new HiveMetaStoreClient(settings)
      try Some(client.getDatabase("default").getLocationUri)
      finally client.close()
    }
  }

  /** A metastore's database, which Hive's client reads and writes itself through JDBC. */
  final case class Database(url: String) extends Metastore {
    override def address: String = url.takeWhile(!";?".contains(_)).replaceFirst("[^/]*@", "")

    override protected def connect(settings: HiveConf): Option[String] = {
      logIn(settings)
      None
    }
  }

  /** The pool's own. Its password stays out of the job's settings, which tasks and reports see. */
  final case class Local(files: LocalMetastore) extends Metastore {
    override def address: String = s"${files.folder}"

    override def clientProperties: Map[String, String] = {
      val server = files.endpoint.orElseThrow(() => new ConnectException("its server has stopped"))
      derbySettings(server.url, "org.apache.derby.jdbc.ClientDriver", server.user, server.password)
    }

    override protected def remedy: String = "Start it again with `carpool up`"

    override protected def connect(settings: HiveConf): Option[String] = {
      clientProperties.foreach { case (key, value) => settings.set(key, value) }
      logIn(settings)
      Some(s"file:${files.warehouse}")
    }
  }

  private[lake] def derbySettings(
      url: String,
      driver: String,
      user: String,
      password: String
  ): Map[String, String] = Map(
    DATABASE_URL -> url,
    ConfVars.METASTORE_CONNECTION_DRIVER.varname -> driver,
    ConfVars.METASTORE_CONNECTION_USER_NAME.varname -> user,
    ConfVars.METASTOREPWD.varname -> password,
    // Spark does not bring Hive's default, BoneCP.
    ConfVars.METASTORE_CONNECTION_POOLING_TYPE.varname -> "HikariCP",
    // Each attempt waits 30 s for a connection, and Spark and Hive's client repeat it in their turn.
    ConfVars.HMSHANDLERATTEMPTS.varname -> "1",
    ConfVars.METASTORE_SCHEMA_VERIFICATION.varname -> "false"
  )

  private def logIn(settings: HiveConf): Unit = {
    val login = new Properties
    login.put("user", settings.getVar(ConfVars.METASTORE_CONNECTION_USER_NAME))
    login.put("password", new String(settings.getPassword(ConfVars.METASTOREPWD.varname)))
    val driver = settings.getClassByName(settings.getVar(ConfVars.METASTORE_CONNECTION_DRIVER))
    val connection = driver
      .getConstructor()
      .newInstance()
      .asInstanceOf[Driver]
      .connect(settings.getTrimmed(DATABASE_URL), login)
    require(connection != null, s"set ${ConfVars.METASTORE_CONNECTION_DRIVER} to its JDBC driver")
    connection.close()
  }
}
