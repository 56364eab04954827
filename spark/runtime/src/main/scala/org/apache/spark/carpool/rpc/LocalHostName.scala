package org.apache.spark.carpool.rpc

import java.net.{InetAddress, UnknownHostException}

import org.apache.spark.util.Utils

/**
 * Spark looks up this machine's name as its classes load, and fails if that does not resolve. It does
 * not need the name, because Carpool gives it every address to use.
 */
object LocalHostName {

  /** Call this before Spark starts. */
  def replaceIfUnknown(): Unit =
    try InetAddress.getLocalHost
    catch { case _: UnknownHostException => Utils.setCustomHostname("localhost") }
}
