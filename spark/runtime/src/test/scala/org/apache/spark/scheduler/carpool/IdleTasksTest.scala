package org.apache.spark.scheduler.carpool

import java.net.URLClassLoader
import java.util.concurrent.{CountDownLatch, TimeUnit}

import scala.concurrent.duration._
import scala.util.{Try, Using}

import carpool.node.process.Descendants
import org.junit.jupiter.api.Assertions.{assertFalse, assertTrue}
import org.junit.jupiter.api.Test

class IdleTasksTest {
  @Test def aTaskThatOnlyWaitsIsIdle(): Unit =
    assertTrue(isFoundIdle(withinSeconds = 60)(awaiting("sleep 600")))

  @Test def aTaskWhoseCommandOrThreadWorksIsNot(): Unit = {
    assertFalse(isFoundIdle(withinSeconds = 5)(awaiting("while sleep 0.01; do :; done")))
    assertFalse(isFoundIdle(withinSeconds = 5) {
      val helper = new Thread(() => Try(while (true) Thread.sleep(10)))
      helper.start()
      try helper.join()
      finally helper.interrupt()
    })
  }

  private def awaiting(command: String): Unit = {
    val process = new ProcessBuilder("sh", "-c", command).start()
    try process.waitFor()
    finally Descendants.killWith(process)
  }

  private def isFoundIdle(withinSeconds: Long)(work: => Unit): Boolean = {
    val (task, found) = (new Thread(() => Try(work)), new CountDownLatch(1))
    task.setContextClassLoader(new URLClassLoader(Array.empty))
    task.start()
    try
      Using.resource(IdleTasks.whenIdle(task, 2.seconds)(() => found.countDown())) { _ =>
        found.await(withinSeconds, TimeUnit.SECONDS)
      }
    finally {
      task.interrupt()
      task.join()
    }
  }
}
