package carpool.spark.common

import java.io.{ByteArrayOutputStream, OutputStream, PrintStream}
import java.nio.charset.StandardCharsets.UTF_8

import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.Redactor

/**
 * Keeps jobs' passwords out of a driver's or an executor's log. That log gets all that the process
 * prints, including Spark's own messages and the output of Python workers.
 */
private[spark] object RedactedConsole {

  /** A job's last messages may come after its end, so this many of earlier jobs' stay hidden. */
  private val MaxEarlierSecrets = 1000
  private val MaxLineBytes = 1 << 20

  private var latest = Redactor.NONE
  private var newestFirst = Vector.empty[String]
  @volatile private var redactor = Redactor.NONE

  /** Must come before the first message, because Log4j keeps the stream that it finds. */
  def install(): Unit = {
    System.setOut(new PrintStream(new ByLine(System.out), true, UTF_8))
    System.setErr(new PrintStream(new ByLine(System.err), true, UTF_8))
  }

  def hide(more: Redactor): Unit = synchronized {
    if (more != latest) {
      latest = more
      newestFirst = (more.secrets.asScala.toVector ++ newestFirst).distinct
        .take(more.secrets.size + MaxEarlierSecrets)
      redactor = new Redactor(newestFirst.asJava)
    }
  }

  private final class ByLine(out: PrintStream) extends OutputStream {
    private val line = new ByteArrayOutputStream

    override def write(bytes: Array[Byte], offset: Int, length: Int): Unit =
      if (redactor.secrets.isEmpty && line.size == 0) out.write(bytes, offset, length)
      else super.write(bytes, offset, length)

    override def write(byte: Int): Unit = {
      line.write(byte)
      if (byte == '\n' || line.size >= MaxLineBytes) {
        out.write(redactor.redact(line.toString(UTF_8)).getBytes(UTF_8))
        line.reset()
      }
    }

    override def flush(): Unit = out.flush()
  }
}
