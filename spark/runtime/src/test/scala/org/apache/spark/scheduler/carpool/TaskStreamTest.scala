package org.apache.spark.scheduler.carpool

import java.nio.ByteBuffer

import scala.concurrent.Future
import scala.reflect.ClassTag
import scala.util.{Random, Using}

import org.apache.spark.SparkConf
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.rpc.{RpcAddress, RpcEndpointRef, RpcTimeout}
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.LaunchTask
import org.apache.spark.util.SerializableBuffer
import org.junit.jupiter.api.Assertions.{assertArrayEquals, assertTrue}
import org.junit.jupiter.api.Test

class TaskStreamTest {
  private val random = new Random(1)
  private val conf = new SparkConf
  private val reader = new TaskStream.Reader
  private var sentBytes = 0
  private var received = Array.emptyByteArray

  private object executor extends RpcEndpointRef(conf) {
    override def address: RpcAddress = null
    override def name: String = "executor"
    override def ask[T: ClassTag](message: Any, timeout: RpcTimeout): Future[T] = Future.never
    override def send(message: Any): Unit = {
      val task = message.asInstanceOf[LaunchTask]
      sentBytes = task.data.value.remaining
      received = JavaUtils.bufferToArray(reader.unpack(task).data.value)
    }
  }

  @Test def eachTaskArrivesWholeBeforeTheNextIsSent(): Unit =
    Using.resource(new TaskStream(executor, conf)) { stream =>
      val edges = Seq(1, 4, (128 << 10) - 4, 128 << 10, 3 << 20)
      for (size <- edges ++ Seq.fill(200)(1 + random.nextInt(300000))) {
        launch(stream, random.nextBytes(size))
        launch(stream, new Array[Byte](size))
      }
    }

  @Test def codeThatAnEarlierTaskHadIsNotSentAgain(): Unit =
    Using.resource(new TaskStream(executor, conf)) { stream =>
      val stages = Seq.fill(5)(random.nextBytes(30000))
      stages.foreach(launch(stream, _))
      for (code <- stages) {
        launch(stream, random.nextBytes(100) ++ code)
        assertTrue(sentBytes < 1000, s"$sentBytes bytes")
      }
    }

  private def launch(stream: TaskStream, task: Array[Byte]): Unit = {
    stream.send(LaunchTask(new SerializableBuffer(ByteBuffer.wrap(task))))
    assertArrayEquals(task, received)
  }
}
