package carpool.spark.process

import carpool.spark.common.{RedactedConsole, Settings, ZstdLibrary}
import org.apache.spark.carpool.rpc.{LocalHostName, TransportGuard}

/** The duties of a daemon's child: to say that it is alive, and to end with the daemon. */
private[spark] object Supervised {
  def begin(): Unit = {
    val toDaemon = System.out // Not redacted, for a password may be a part of the word.
    RedactedConsole.install()
    Settings.neutraliseJvm()
    ZstdLibrary.load()
    inBackground("alive") {
      while (true) {
        toDaemon.println("alive")
        Thread.sleep(1000)
      }
    }
    inBackground("parent") {
      System.in.transferTo(java.io.OutputStream.nullOutputStream())
      Runtime.getRuntime.halt(0)
    }
    TransportGuard.install()
    LocalHostName.replaceIfUnknown()
  }

  private def inBackground(name: String)(body: => Unit): Unit = {
    val thread = new Thread(() => body, name)
    thread.setDaemon(true)
    thread.start()
  }
}
