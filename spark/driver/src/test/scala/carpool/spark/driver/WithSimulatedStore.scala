package carpool.spark.driver

import java.util.concurrent.CompletableFuture
import java.util.concurrent.TimeUnit.MILLISECONDS

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.node.store.Receipt
import carpool.shuffle.output.Part
import carpool.shuffle.protocol.PartitionHandle
import carpool.spark.stage.context.{StageContext, StageFiles}

/** A [[WideDriver]]'s context, with stores that hold every part and copy one in a moment. */
private final class WithSimulatedStore(real: PodContext) extends StageContext {
  override def loop = real.loop
  override def onLoop = real.onLoop
  override def background[T](body: => T) = real.background(body)
  override def every(millis: Long)(body: => Unit): Unit = real.every(millis)(body)
  override def latestTable(name: String): Option[Table] = real.latestTable(name)
  override def runGenerations = real.runGenerations
  override def podId = real.podId
  override def spec = real.spec
  override def nodes = real.nodes
  override def home = real.home
  override def pod = real.pod
  override def refreshPairs(): Unit = real.refreshPairs()
  override def hasMulticast = true
  override def session = real.session
  override def tasks = real.tasks
  override def stageJournal = real.stageJournal

  override val files: StageFiles = new StageFiles {
    private def soon[T](answer: T) =
      CompletableFuture.supplyAsync(
        () => answer,
        CompletableFuture.delayedExecutor(5, MILLISECONDS)
      )

    override def tables() = real.files.tables()
    override def all() = real.files.all()
    override def openLocal(node: Int, partition: PartitionHandle) =
      real.files.openLocal(node, partition)
    override def receipts(node: Int, list: Digest) = soon(java.util.List.of[Receipt]())
    override def addReceipt(node: Int, list: Digest, receipt: Receipt): Unit = ()
    override def copy(node: Int, part: Part, sources: java.util.List[Integer]) = soon(
      Long.box(part.bytes)
    )
    override def lacking(node: Int, parts: java.util.List[Digest]) = soon(
      java.util.List.of[Digest]()
    )
  }
}
