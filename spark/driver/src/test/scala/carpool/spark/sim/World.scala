package carpool.spark.sim

import java.nio.file.{Files, Path}
import java.util.concurrent.CompletableFuture

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.link.{CallServer, Calls, Meter, UnreachableException}
import carpool.metadata.spec.NodeSpec
import carpool.shuffle.health.Loop
import carpool.shuffle.protocol.Messages
import carpool.spark.driver.{DriverRuntime, InProcessDriver, InProcessPool}
import carpool.spark.task.LocalNode

/**
 * Runs the real leader, night runner, stages, tasks and shuffle workers one event at a time, in an order
 * that the seed fixes. ZooKeeper and the nodes' blob stores are real too, but each call of theirs ends
 * within its event, and the stores lose no files. See journal/simulation.md.
 */
private final class World(local: InProcessPool, root: Path, seed: Long) extends AutoCloseable {
  val events = new Events(seed)
  val network: Network = new Network(events, nodes(_))
  val nodes: IndexedSeq[SimulatedNode] =
    local.pool.spec.nodes.asScala.toIndexedSeq.map(new SimulatedNode(_, events, network))

  private val stores = local.pool.newCalls(null)

  /** What tasks know of their nodes. Their sockets lead to the simulated workers. */
  private val standIns = nodes.map(_.spec).map { it =>
    import it._
    new NodeSpec(
      id,
      name,
      "small",
      pod,
      host,
      address,
      port,
      cores,
      memoryBytes,
      diskBytes,
      s"$root/$name"
    )
  }

  private val sockets = standIns.map { spec =>
    Files.createDirectories(spec.localSocket.getParent)
    CallServer.unix(
      spec.localSocket,
      request =>
        if (request(0) == Messages.SERVICE) nodes(spec.id).handle(request)
        else stores.call(spec.id, request, new Meter)
    )
  }

  private var current = Option.empty[(InProcessDriver, Process)]

  def driver: InProcessDriver = current.get._1

  /** Whether the driver, which is on node 0, would hear from it now. */
  def answers(node: Int): Boolean = nodes(node).process.isRunning && network.connects(0, node)

  /** Its executors are new too. */
  def startDriver(): Unit = {
    LocalNode.serve(standIns)
    val process = new Process(events, node = 0)
    val tasks = new SimulatedTasks(this, process)
    val started = local.newDriver(tasks, new Runtime(process))
    current = Some(started -> process)
    started.every(World.PollMillis) {
      nodes.foreach(it => started.pod.executors.setPresent(it.spec.id, it.process.isAlive))
      tasks.startMore()
      Option(started.fatalErrors.peek).foreach(error => events.after(0)(throw error))
    }
    started.serve()
  }

  def killDriver(): Unit = for ((driver, process) <- current) {
    process.isAlive = false
    driver.close()
  }

  override def close(): Unit = {
    killDriver()
    nodes.foreach(_.crash())
    sockets.foreach(_.close())
    stores.close()
  }

  private final class Runtime(process: Process) extends DriverRuntime {
    private val thread = Thread.currentThread

    /** ZooKeeper's notifications come in real time, so all are lost. The driver also polls. */
    override val loop: Loop = new Loop {
      override def nowMillis(): Long = events.nowMillis
      override def execute(action: Runnable): Unit = schedule(0, action)
      override def schedule(delayMillis: Long, action: Runnable): Unit =
        if (Thread.currentThread eq thread) process.schedule(delayMillis, action)
        else notifications.release()
    }

    private val notifications = new java.util.concurrent.Semaphore(0)

    override def random: java.util.Random = events.random.self
    override def hasMulticast: Boolean = true
    override def toWorkers(real: Calls): Calls = network.callsOf(process)

    override def toStores(real: Calls): Calls = (node, request, meter) =>
      if (answers(node)) {
        val answer = real.call(node, request, meter)
        Try(answer.join())
        answer
      } else CompletableFuture.failedFuture(new UnreachableException(s"node $node is silent"))

    override def execute(blocking: Runnable): Unit =
      process.schedule(events.random.nextInt(30), blocking)

    override def every(millis: Long, action: Runnable): Unit = {
      def repeat(): Unit = {
        action.run()
        process.schedule(millis, () => repeat())
      }
      process.execute(() => repeat())
    }

    override def await(condition: => Boolean): Unit = events.runUntil("its nodes")(condition)

    override def awaitWatches(count: Int): Unit = notifications.acquire(count)

    override def resultOf[T](onLoop: Future[T]): T = {
      events.runFor(0)
      onLoop.value.get.get
    }

    override def close(): Unit = ()
  }
}

private object World {
  private val PollMillis = 250L
}
