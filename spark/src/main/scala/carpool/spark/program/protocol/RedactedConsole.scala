package carpool.spark.program.protocol

import java.io.{ByteArrayOutputStream, OutputStream, PrintStream}
import java.nio.charset.StandardCharsets.UTF_8

import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.Redactor

/**
 * Keeps programs' passwords out of the executor's log, which gets all that their tasks and Python
 * workers print. An executor that never runs a job with a password keeps its plain streams.
 */
private object RedactedConsole {

  /** The oldest are forgotten. Every stage of a job tells its passwords again. */
  private val MaxSecrets = 1000
  private val MaxLineBytes = 1 << 16

  private var secrets = Vector.empty[String]
  @volatile private var redactor: Redactor = _

  def hide(more: Redactor): Unit = if (!more.secrets.isEmpty) synchronized {
    val isFirst = secrets.isEmpty
    secrets = (more.secrets.asScala.toVector ++ secrets).distinct.take(MaxSecrets)
    redactor = new Redactor(secrets.asJava)
    if (isFirst) {
      System.setOut(new PrintStream(new ByLine(System.out), true, UTF_8))
      System.setErr(new PrintStream(new ByLine(System.err), true, UTF_8))
    }
  }

  private final class ByLine(out: PrintStream) extends OutputStream {
    private val line = new ByteArrayOutputStream

    override def write(byte: Int): Unit = {
      line.write(byte)
      if (byte == '\n' || line.size >= MaxLineBytes) {
        out.write(redactor.redact(line.toString(UTF_8)).getBytes(UTF_8))
        out.flush()
        line.reset()
      }
    }
  }
}
