package carpool.spark.program.compat

import java.io.InputStream
import java.lang.ProcessBuilder.Redirect

import scala.concurrent.duration.FiniteDuration
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.link.Threads
import carpool.node.process.{ProcessTag, TagGuard}

/**
 * Kills a program and every process that it has started, when this is closed or when the process
 * that made it ends, even by SIGKILL.
 *
 * Neither parents nor groups identify those processes: a killed JVM's Python has a new parent, and
 * the program shares its node's process group. So they have a [[ProcessTag]].
 */
final class ProcessTreeGuard extends AutoCloseable {
  import ProcessTreeGuard._

  private val tag = ProcessTag.random()

  private val guard = new TagGuard(tag)

  /** The watchdog prints a line before it kills. */
  @volatile private var verdicts = Option.empty[InputStream]

  /** A command line that runs `command` as the root of the guarded tree, with the same pid. */
  def guarded(command: Seq[String]): Seq[String] = tag.onto(command.asJava).asScala.toSeq

  /**
   * From now on they are also killed if this process does not run for that long. A paused program
   * cannot stop itself, and would write on when it woke, perhaps over its successor's files. The
   * watchdog has a session of its own, so that it is not paused with the node's process group.
   */
  def killIfWeStallFor(limit: FiniteDuration): Unit = killAfterSilence(limit, limit / 10)

  /** Has the watchdog of [[killIfWeStallFor]] killed them? */
  def killedForAStall: Boolean = verdicts.exists(in => Try(in.available > 0).getOrElse(false))

  private[compat] def killAfterSilence(limit: FiniteDuration, beat: FiniteDuration): Unit = {
    val watchdog =
      new ProcessBuilder(
        "setsid",
        "/bin/sh",
        "-c",
        KillAfterSilence,
        tag.value,
        s"${limit.toSeconds}"
      )
        .redirectError(Redirect.DISCARD)
        .start()
    verdicts = Some(watchdog.getInputStream)
    val beats = watchdog.getOutputStream
    def keepBeating(): Unit = {
      Try {
        while (!guard.awaitEnd(beat.toMillis)) {
          beats.write('.')
          beats.flush()
        }
      }
      Try(beats.close())
    }
    Threads.start("program-watchdog", () => keepBeating())
  }

  /** Returns when each of them has been sent SIGKILL. From any thread, any number of times. */
  override def close(): Unit = guard.close()
}

private object ProcessTreeGuard {

  /** `timeout` exits with 124 when the time is up. At the end of the input, the others do the job. */
  private val KillAfterSilence =
    """while beat=$(timeout "$1" head -c 1); status=$?; [ -n "$beat" ]; do :; done
      |[ "$status" = 124 ] || exit 0
      |(echo killing)
      |""".stripMargin + ProcessTag.KILL
}
