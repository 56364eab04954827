package carpool.spark.program.client

import java.io.{BufferedOutputStream, FileInputStream, FileOutputStream, OutputStream, PrintStream}
import java.nio.charset.StandardCharsets.UTF_8
import java.util.concurrent.atomic.AtomicLong
import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, Executors, TimeUnit}

import carpool.metadata.common.UserError
import carpool.spark.program.protocol.{Channel, Refusal, Request}
import org.apache.spark.scheduler.carpool.RunningAction

/** One program's calls to its host. They wait while the pod has no driver. The process ends with its daemon. */
private final class HostLine {
  import HostLine._

  private var isFinished = false
  private var endOutput = () => ()

  def halt(status: Int): Unit = HostLine.halt(status)

  /** Tells the host that the program has ended well, and that this process can take another. */
  def finish(): Unit = {
    endOutput()
    System.err.print(Request.Finish.EndOfErrors)
    System.err.flush()
    apply(Request.Finish)
  }

  /** Blocks. From any thread. */
  def apply[A](request: Request[A]): A = valueOf[A](send(request)._2.get())

  /** Like [[apply]], for a request whose answer must not be lost if this thread is interrupted. */
  def uninterruptibly[A](request: Request[A]): A = valueOf[A](send(request)._2.join())

  /**
   * Like [[apply]], but the host is told to give up if the action is cancelled or this thread is
   * interrupted. Its answer is awaited even so, for it may have finished, and published files.
   *
   * @param onRefusal is called before the action throws
   */
  def cancellable[A](request: Request[A], action: RunningAction)(onRefusal: Refusal => Unit): A = {
    action.throwIfCancelled()
    val (number, reply) = send(request)
    val isInterrupted =
      try { CompletableFuture.anyOf(reply, action.cancellation).get(); false }
      catch { case _: InterruptedException => true }
    if (!reply.isDone) send(Request.Cancel(number))
    reply.join().asInstanceOf[Either[Refusal, A]].left.foreach(onRefusal)
    reply.join() match {
      case Left(_) if isInterrupted => throw new InterruptedException
      case Left(_) => action.throwIfCancelled()
      case _ => if (isInterrupted) Thread.currentThread.interrupt()
    }
    valueOf[A](reply.join())
  }

  private def valueOf[A](reply: AnyRef): A =
    reply.asInstanceOf[Either[Refusal, A]].fold(refusal => throw refusal.toException, identity)

  private def send(request: Request[_]): (Long, CompletableFuture[AnyRef]) = synchronized {
    // The next program has the same numbers for its stages.
    if (isFinished) throw new IllegalStateException("the program has finished")
    isFinished = request == Request.Finish
    val (number, reply) = (numbers.incrementAndGet(), new CompletableFuture[AnyRef])
    waiting.put(number, reply)
    if (!channel.send(number, request)) {
      waiting.remove(number)
      throw new UserError(
        s"a stage may bring ${Channel.MaxBytes >> 20} MB of local data at most: " +
          "broadcast larger data, or put it in a table"
      )
    }
    number -> reply
  }

  /** What is printed here reaches the host within a second, and before the process exits. */
  def newStandardOutput(): PrintStream = {
    val toHost = new OutputStream {
      override def write(byte: Int): Unit = write(Array(byte.toByte))
      override def write(bytes: Array[Byte], from: Int, length: Int): Unit =
        bytes.slice(from, from + length).grouped(1 << 20).foreach(b => apply(Request.Print(b)))
    }
    @volatile var isExiting = false
    // The program's own shutdown hooks run beside ours, and may print after it.
    val buffer = new BufferedOutputStream(toHost, 1 << 16) {
      override def write(byte: Int): Unit = write(Array(byte.toByte))
      override def write(bytes: Array[Byte], from: Int, length: Int): Unit = {
        super.write(bytes, from, length)
        if (isExiting) flush()
      }
    }
    val out = new PrintStream(buffer, false, UTF_8)
    val flushing = threads.scheduleWithFixedDelay(() => out.flush(), 1, 1, TimeUnit.SECONDS)
    val atExit = sys.addShutdownHook {
      isExiting = true
      out.flush()
    }
    endOutput = () => {
      flushing.cancel(false)
      atExit.remove()
      out.flush()
    }
    out
  }
}

private object HostLine {
  private val channel =
    new Channel(new FileInputStream("/dev/fd/3"), new FileOutputStream("/dev/fd/4"))
  private val numbers = new AtomicLong
  private val waiting = new ConcurrentHashMap[Long, CompletableFuture[AnyRef]]
  private val threads = Executors.newScheduledThreadPool(2)

  threads.execute { () =>
    try
      Iterator.continually(channel.receive()).takeWhile(_.nonEmpty).flatten.foreach {
        case (number, reply) => waiting.remove(number).complete(reply)
      }
    finally halt(1)
  }

  /** Ends this process and its descendants at once. None of the program's own code runs again. */
  def halt(status: Int): Unit = {
    ProcessHandle.current.descendants.forEach(_.destroyForcibly())
    Runtime.getRuntime.halt(status)
  }
}
