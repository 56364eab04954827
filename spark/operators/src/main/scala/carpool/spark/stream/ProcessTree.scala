package carpool.spark.stream

import java.lang.ProcessBuilder.Redirect
import java.nio.charset.StandardCharsets.ISO_8859_1
import java.nio.file.{Files, Path}
import java.nio.file.LinkOption.NOFOLLOW_LINKS
import java.time.Instant
import java.util.UUID

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.{Try, Using}

import carpool.node.process.CommandTracer

/**
 * A shell command and all that it starts. They end when the command has ended and none of them holds
 * its stdout, when this is closed, or when this process ends, however that happens: a guard kills
 * their group once its stdin closes.
 *
 * @param folder where it works; a file is left beside it
 * @param environment all that the command gets, but for one variable
 * @param trace is given the pid of the command's shell before that runs anything
 */
private[spark] final class ProcessTree(
    command: String,
    folder: Path,
    environment: Map[String, String],
    trace: Int => Option[CommandTracer]
) extends AutoCloseable {
  private val mark = UUID.randomUUID.toString

  private val ended = folder.resolveSibling("ended")

  /** It ends with the command's status, but not before the command's stdout is closed. */
  val root: Process = ProcessTree.whileNoneStarts {
    val builder =
      new ProcessBuilder("setsid", "/bin/sh", "-c", ProcessTree.Relay, "sh", ended.toString)
        .directory(folder.toFile)
    builder.environment.clear()
    builder.environment.putAll(environment.asJava)
    builder.environment.put(ProcessTree.Mark, mark)
    builder.environment.put(ProcessTree.Command, command)
    builder.start()
  }

  // In a group of its own too, so that it outlives a kill of the node's.
  private val guard =
    try
      ProcessTree.whileNoneStarts {
        new ProcessBuilder("setsid", "/bin/sh", "-c", s"read _; kill -s KILL -- -${root.pid}")
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start()
      }
    catch {
      case failure: Throwable =>
        root.destroyForcibly()
        throw failure
    }

  private val startedAt = root.info.startInstant.orElse(Instant.EPOCH)

  /** There is no pid if the shell has been killed, which its status will show. */
  private val tracer = {
    val line = Iterator.continually(root.getInputStream.read()).takeWhile(_ >= '0')
    Try(line.map(_.toChar).mkString.toInt).toOption.flatMap(trace)
  }

  /** The command's ends of its stdin and stderr. It starts once they have been looked at. */
  private val pipes =
    Seq(0, 2).flatMap(fd => ProcessTree.endAt(Path.of(s"/proc/${root.pid}/fd/$fd")))

  // If this fails the shell has been killed, which its status will show.
  Try {
    root.getOutputStream.write('\n')
    root.getOutputStream.flush()
  }

  // What it left in the background would keep its pipes open.
  root.onExit.thenRun(() => close())

  /** Once its stdout has ended: a process of the command that crashed or was killed. */
  def accident: Option[CommandTracer.Accident] = tracer.flatMap(_.accident.toScala)

  /** If so, only what it left in the background keeps `root` running. */
  def commandHasEnded: Boolean = Files.exists(ended)

  /** Kills those that left the group, as a daemon does. It is costly: it looks at every process. */
  def killStrays(): Unit = ProcessHandle.allProcesses.forEach { process =>
    if (isMarked(process) || holdsAPipe(process)) process.destroyForcibly()
  }

  private def isMarked(process: ProcessHandle): Boolean =
    Try(Files.readString(Path.of(s"/proc/${process.pid}/environ"), ISO_8859_1)).toOption
      .exists(_.contains(s"${ProcessTree.Mark}=$mark"))

  /** One that is older than the command is not its child, and has only been lent the pipe. */
  private def holdsAPipe(process: ProcessHandle): Boolean =
    process != ProcessHandle.current &&
      process.info.startInstant.filter(!_.isBefore(startedAt)).isPresent &&
      Using(Files.list(Path.of(s"/proc/${process.pid}/fd"))) {
        _.iterator.asScala.flatMap(ProcessTree.endAt).exists(pipes.contains)
      }.getOrElse(false)

  /** From any thread, any number of times. */
  override def close(): Unit = {
    val isCutShort = root.isAlive
    tracer.foreach(_.stopJudging())
    root.toHandle.destroyForcibly()
    guard.getOutputStream.close()
    guard.waitFor()
    // A run that is stopped as it starts has its pipes closed at once, so no stray shows itself there.
    if (isCutShort) killStrays()
  }
}

private[spark] object ProcessTree {

  /**
   * What a descriptor in /proc refers to, and whether it reads or writes. That tells the two ends of
   * a pipe apart, for any process that we are starting briefly holds ours.
   */
  private def endAt(descriptor: Path) = Try {
    Files.readSymbolicLink(descriptor) -> Files.getPosixFilePermissions(descriptor, NOFOLLOW_LINKS)
  }.toOption

  /**
   * Prints the pid of a shell, which after an empty line on stdin runs the command in [[Command]].
   * It then makes the file in its argument. Java closes a
   * process's pipes when it exits, which would lose the lines of a child that was not waited for, as
   * in `tee >(sort)`. `cat` reads on for as long as anyone can write. The status goes by descriptor 4.
   */
  private val Relay =
    """exec 3>&1
      |status=$({
      |  { /bin/sh -c 'echo $$; read -r _ || exit; eval "unset SCRIPT_COMMAND; $SCRIPT_COMMAND"' 3>&- 4>&-; echo $? >&4; true >"$1"; } | command -p cat >&3
      |} 4>&1) && exit "${status:-1}"
      |""".stripMargin

  /** Other users can read a shell's arguments, but not its variables. */
  private val Command = "SCRIPT_COMMAND"

  /** A variable that the command's descendants inherit, whoever their parent is by now. */
  private val Mark = "SCRIPT_RUN_ID"

  /**
   * A process that is starting holds every file that we have open, and Linux won't run a file that
   * is open for writing. So a script must be written while none starts.
   */
  def whileNoneStarts[T](body: => T): T = synchronized(body)
}
