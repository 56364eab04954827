package carpool.spark.programs

import java.lang.ProcessBuilder.Redirect
import java.security.SecureRandom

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

  /** A command line that runs `command` as the root of the guarded tree, with the same pid. */
  def guarded(command: Seq[String]): Seq[String] = Seq("/bin/sh", "-c", Tag, tag) ++ command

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
  private val KillAtEndOfInput =
    """read _
      |killed=' '
      |while :; do
      |  before=$killed
      |  for file in $(grep -ls "^Max file locks  *$0 " /proc/[0-9]*/limits); do
      |    pid=${file#/proc/}; pid=${pid%/limits}
      |    case $killed in *" $pid "*) ;; *) kill -s KILL "$pid"; killed="$killed$pid " ;; esac
      |  done
      |  [ "$killed" != "$before" ] || exit 0
      |done
      |""".stripMargin

  /**
   * Runs that script twice. One copy is our child, which `close` can wait for. The other has no
   * parent and a session of its own, so it survives a kill of our descendants or of our group.
   */
  private val Start =
    """exec 3<&0
      |(setsid /bin/sh -c "$0" "$1" <&3 &)
      |exec /bin/sh -c "$0" "$1"
      |""".stripMargin
}
