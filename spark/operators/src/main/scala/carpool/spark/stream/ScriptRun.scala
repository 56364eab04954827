package carpool.spark.stream

import java.io.{FilterInputStream, IOException, InputStream, OutputStream}
import java.nio.file.{Files, Path}
import java.util.concurrent.{CompletableFuture, CountDownLatch, TimeUnit}
import java.util.concurrent.atomic.{AtomicInteger, AtomicReference}

import scala.util.Using

import carpool.metadata.common.UserError
import carpool.spark.scratch.CheckedOutput
import carpool.spark.task.{Counters, Lines, TaskNotes}
import org.apache.spark.TaskContext
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.catalyst.InternalRow

/**
 * One run of a script. The task's thread feeds it while two others drain its stdout, to a file, and
 * its stderr. So no order of reading and writing can hang it, and Spark's rows stay on one thread.
 */
private[spark] final class ScriptRun(
    script: Script,
    watched: WatchedCommand,
    tree: ProcessTree,
    task: TaskContext
) {
  import ScriptRun._

  private val process = tree.root
  private val failure = new AtomicReference[Throwable]
  private val silentTicks = new AtomicInteger

  /** What the script did, if it was stopped for that. */
  @volatile private var offence = Option.empty[String]

  /** Completes if a process that cannot be killed still holds its stdin or stderr after its end. */
  private val pipesAreAbandoned = new CompletableFuture[Void]

  /** Returns once all its lines are in `spool`. Throws [[UserError]] if the script failed. */
  def complete(rows: Iterator[InternalRow], spool: Path, counters: Counters): Unit = {
    val stderr = new Stderr(counters)
    val startNanos = System.nanoTime()
    val spooling = inBackground(Using.resource(heard(process.getInputStream)) { stdout =>
      Using.resource(new CheckedOutput(Files.newOutputStream(spool)))(stdout.transferTo)
    })
    val listening = inBackground(Using.resource(heard(process.getErrorStream))(stderr.read))
    val pipesAreClosed = new CountDownLatch(1)
    val watcher = inBackground(watch(pipesAreClosed))
    val stdin = new java.io.BufferedOutputStream(new Stdin, 1 << 16)
    try {
      Using.resource(stdin)(Lines.write(rows, _, counters))
      spooling.join()
      awaitPipe(listening)
    } finally pipesAreClosed.countDown()
    watcher.join()
    TaskNotes.spentOutside(System.nanoTime() - startNanos)
    Option(failure.get).foreach(throw _)
    val tail = script.redact(stderr.tail)
    val said = if (tail.isEmpty) "" else s" Its stderr ended:\n$tail"
    offence.foreach(what => throw new UserError(s"$script $what.$said"))
    def fail(what: String, status: Int, hintForOne: String = "") = {
      val hint =
        Map(NotFound -> " Is it shipped, with --files?", 1 -> hintForOne).getOrElse(status, "")
      throw new UserError(s"$what ended with status $status.$hint$said")
    }
    for ((part, status) <- watched.failure)
      fail(
        s"in $script, `${script.redact(part)}`",
        status,
        " If that only means that nothing matched, write { COMMAND || [ $? = 1 ]; }."
      )
    if (process.exitValue != 0) fail(s"$script", process.exitValue)
    for (it <- tree.accident)
      throw new UserError(
        s"in $script, ${it.program} was ended by signal ${it.signal}, so lines may be missing. " +
          s"If the script allows for that, give it --env ${Script.TraceVariable}=0.$said"
      )
    tail.linesIterator.foreach(line => TaskNotes.print(s"${script.role}: $line"))
  }

  /** Counts ticks and not time, so that a pause of the node is not held against the script. */
  private def watch(pipesAreClosed: CountDownLatch): Unit =
    try {
      var ticksSinceEnd = 0
      while (offence.isEmpty && !process.waitFor(TickMillis, TimeUnit.MILLISECONDS)) {
        Tasks.throwIfStopped(task)
        if (tree.commandHasEnded) ticksSinceEnd += 1
        offence = offenceAfter(silentTicks.incrementAndGet(), ticksSinceEnd)
      }
    } finally {
      tree.close()
      // A daemon that the script left behind would hold them open for ever.
      var seconds = 0
      while (seconds < MaxLingeringSeconds && !pipesAreClosed.await(1, TimeUnit.SECONDS)) {
        tree.killStrays()
        seconds += 1
      }
      pipesAreAbandoned.complete(null)
    }

  private def awaitPipe(transfer: CompletableFuture[Void]): Unit =
    CompletableFuture.anyOf(transfer, pipesAreAbandoned).join()

  private def inBackground(body: => Unit): CompletableFuture[Void] = {
    val guarded: Runnable = () =>
      try body
      catch {
        case e: Throwable =>
          failure.compareAndSet(null, e)
          tree.close()
      }
    CompletableFuture.runAsync(guarded, Threads)
  }

  private def heard(in: InputStream): InputStream = new FilterInputStream(in) {
    override def read(bytes: Array[Byte], offset: Int, length: Int): Int = {
      val count = super.read(bytes, offset, length)
      if (count > 0) silentTicks.set(0)
      count
    }
  }

  /** A script may stop reading, as `head` does. Its exit status says whether that is a failure. */
  private final class Stdin extends OutputStream {
    @volatile private var isOpen = true

    override def write(byte: Int): Unit = write(Array(byte.toByte), 0, 1)

    override def write(bytes: Array[Byte], offset: Int, length: Int): Unit = whileOpen {
      process.getOutputStream.write(bytes, offset, length)
      silentTicks.set(0)
    }

    override def close(): Unit = whileOpen(process.getOutputStream.close())

    /** On another thread, since nothing can end a write to a pipe that nobody reads. */
    private def whileOpen(step: => Unit): Unit = if (isOpen && !pipesAreAbandoned.isDone) {
      awaitPipe(inBackground {
        try step
        catch { case _: IOException => isOpen = false }
      })
    }
  }
}

private[spark] object ScriptRun {
  private val TickMillis = 200L

  /** As Hadoop's `mapreduce.task.timeout`. */
  private val MaxSilentMinutes = 10
  private val MaxLingeringSeconds = 20

  /** A child that lingers may have lines to come, so ending it quietly could lose them. */
  private def offenceAfter(silentTicks: Int, ticksSinceEnd: Int): Option[String] =
    if (silentTicks * TickMillis > TimeUnit.MINUTES.toMillis(MaxSilentMinutes)) {
      Some(s"read and wrote nothing for $MaxSilentMinutes minutes")
    } else if (
      silentTicks.min(ticksSinceEnd) * TickMillis > TimeUnit.SECONDS.toMillis(MaxLingeringSeconds)
    ) {
      Some(
        s"ended, but left a process that held its stdout in silence for $MaxLingeringSeconds s. " +
          "If that has lines to write, `wait` for it. If not, start it with `>/dev/null`"
      )
    } else None

  /** The shell's status for a command that it can't find. */
  private val NotFound = 127

  private val Threads = java.util.concurrent.Executors.newCachedThreadPool { work =>
    val thread = new Thread(work, "script")
    thread.setDaemon(true)
    thread
  }
}
