package carpool.spark.hadoop

import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Path => LocalPath}
import java.util.concurrent.atomic.AtomicInteger

import scala.util.{Try, Using}

import carpool.testing.LocalS3
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileSystem, Path}
import software.amazon.awssdk.core.interceptor.{Context, ExecutionAttributes, ExecutionInterceptor}

/** A bucket on a local S3 server, whose client can be cut off as if its process had been killed. */
final class FlakyBucket(folder: LocalPath) extends AutoCloseable {
  private val server = new LocalS3(folder)
  private val folders = new AtomicInteger

  val conf = new Configuration
  server.hadoopSettings.forEach(conf.set(_, _))
  conf.set("fs.s3a.audit.execution.interceptors", classOf[FlakyBucket.Switch].getName)
  conf.setInt("fs.s3a.retry.limit", 0)
  // A rename then deletes some sources before it has copied the last, as that of a large folder does.
  conf.setInt("fs.s3a.bulk.delete.page.size", 1)

  val fs: FileSystem = new Path(server.root).getFileSystem(conf)

  /** A path that does not exist, in a folder of its own. */
  def newTarget(): Path = new Path(s"${server.root}/${folders.incrementAndGet()}/out")

  def put(folder: Path, files: Map[String, String]): Unit =
    for ((name, text) <- files)
      Using.resource(fs.create(new Path(folder, name)))(_.write(text.getBytes(UTF_8)))

  /** The text of each file below a folder, by its relative path. */
  def contents(folder: Path): Map[String, String] =
    if (!fs.exists(folder)) Map.empty
    else {
      val files = fs.listFiles(folder, true)
      val paths = Iterator.continually(files).takeWhile(_.hasNext).map(_.next().getPath)
      def read(file: Path) = new String(Using.resource(fs.open(file))(_.readAllBytes), UTF_8)
      paths.map(file => s"$file".stripPrefix(s"$folder/") -> read(file)).toMap
    }

  /** Refuses every request of `body` once it has made so many changes. False if it made no more. */
  def isCutOffAfter(changes: Int)(body: => Unit): Boolean = {
    FlakyBucket.changesLeft.set(changes)
    val outcome = Try(body)
    val wasCutOff = FlakyBucket.changesLeft.get < 0
    // A failed rename does not wait for the copies that its other threads have begun.
    do Thread.sleep(20) while (FlakyBucket.inFlight.size > 0)
    FlakyBucket.changesLeft.set(Int.MaxValue)
    if (!wasCutOff) outcome.get
    wasCutOff
  }

  /** Runs `hook` before each request that `body` makes, with its kind, such as "CopyObjectRequest". */
  def beforeEachRequest(hook: String => Unit)(body: => Unit): Unit = {
    FlakyBucket.hook = hook
    try body
    finally FlakyBucket.hook = _ => ()
  }

  override def close(): Unit = server.close()
}

object FlakyBucket {
  private val changesLeft = new AtomicInteger(Int.MaxValue)
  @volatile private var hook: String => Unit = _ => ()
  private val inFlight =
    java.util.Collections.synchronizedMap(new java.util.IdentityHashMap[ExecutionAttributes, Unit])

  final class Switch extends ExecutionInterceptor {
    override def beforeExecution(call: Context.BeforeExecution, id: ExecutionAttributes): Unit = {
      hook(call.request.getClass.getSimpleName)
      val isChange = call.request.getClass.getSimpleName.matches("(Put|Copy|Delete).*")
      if (changesLeft.addAndGet(if (isChange) -1 else 0) < 0)
        throw new IllegalStateException("the client is cut off")
      inFlight.put(id, ())
    }

    override def afterExecution(call: Context.AfterExecution, id: ExecutionAttributes): Unit =
      inFlight.remove(id)

    override def onExecutionFailure(call: Context.FailedExecution, id: ExecutionAttributes): Unit =
      inFlight.remove(id)
  }
}
