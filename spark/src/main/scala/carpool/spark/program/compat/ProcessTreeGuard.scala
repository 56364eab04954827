package carpool.spark.program.compat

import java.io.InputStream
import java.lang.ProcessBuilder.Redirect
import java.security.SecureRandom
import java.util.concurrent.TimeUnit

import scala.concurrent.duration.FiniteDuration
import scala.util.Try

import carpool.link.Threads

/**
 * Kills a program and every process that it has started, when this is closed or when the process
 * that made it ends, even by SIGKILL.
 *
 * Neither parents nor groups identify those processes: a killed JVM's Python has a new parent, and
 * the program shares its node's process group. So they are tagged with a random limit on file locks.
 * Linux does not enforce that limit, and a process inherits it even if it starts a new session or
 * clears its environment.
 */
final class ProcessTreeGuard extends AutoCloseable {
  import ProcessTreeGuard._

  private val tag = s"${(new SecureRandom().nextLong() >>> 2) | (1L << 60)}"

  private val guard = new ProcessBuilder("/bin/sh", "-c", Start, KillAtEndOfInput, tag)
    .redirectOutput(Redirect.DISCARD)
    .redirectError(Redirect.DISCARD)
    .start()

  /** The watchdog prints a line before it kills. */
  @volatile private var verdicts = Option.empty[InputStream]

  /** A command line that runs `command` as the root of the guarded tree, with the same pid. */
  def guarded(command: Seq[String]): Seq[String] = Seq("/bin/sh", "-c", Tag, tag) ++ command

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
      new ProcessBuilder("setsid", "/bin/sh", "-c", KillAfterSilence, tag, s"${limit.toSeconds}")
        .redirectError(Redirect.DISCARD)
        .start()
    verdicts = Some(watchdog.getInputStream)
    val beats = watchdog.getOutputStream
    def keepBeating(): Unit = {
      Try {
        while (!guard.waitFor(beat.toMillis, TimeUnit.MILLISECONDS)) {
          beats.write('.')
          beats.flush()
        }
      }
      Try(beats.close())
    }
    Threads.start("program-watchdog", () => keepBeating())
  }

  /** Returns when each of them has been sent SIGKILL. From any thread, any number of times. */
  override def close(): Unit = {
    guard.getOutputStream.close()
    guard.waitFor()
  }
}

private object ProcessTreeGuard {

  /** dash calls the limit -w, and other shells call it -x. */
  private val Tag = """{ ulimit -S -x "$0" || ulimit -S -w "$0"; } 2>/dev/null; exec "$@""""

  /** Looks again until it finds no new process, since one may have forked before it was killed. */
  private val Kill =
    """killed=' '
      |while :; do
      |  before=$killed
      |  for file in $(grep -ls "^Max file locks  *$0 " /proc/[0-9]*/limits); do
      |    pid=${file#/proc/}; pid=${pid%/limits}
      |    case $killed in *" $pid "*) ;; *) kill -s KILL "$pid"; killed="$killed$pid " ;; esac
      |  done
      |  [ "$killed" != "$before" ] || exit 0
      |done
      |""".stripMargin

  private val KillAtEndOfInput = s"read _\n$Kill"

  /** `timeout` exits with 124 when the time is up. At the end of the input, the others do the job. */
  private val KillAfterSilence =
    """while beat=$(timeout "$1" head -c 1); status=$?; [ -n "$beat" ]; do :; done
      |[ "$status" = 124 ] || exit 0
      |(echo killing)
      |""".stripMargin + Kill

  /**
   * Runs `KillAtEndOfInput` twice. One copy is our child, which `close` can wait for. The other has no
   * parent and a session of its own, so it survives a kill of our descendants or of our group.
   */
  private val Start =
    """exec 3<&0
      |(setsid /bin/sh -c "$0" "$1" <&3 &)
      |exec /bin/sh -c "$0" "$1"
      |""".stripMargin
}
