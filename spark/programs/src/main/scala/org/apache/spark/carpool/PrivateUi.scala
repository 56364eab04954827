package org.apache.spark.carpool

import java.net.{HttpURLConnection, Proxy, URI}
import java.security.MessageDigest
import java.util.UUID

import jakarta.servlet.{Filter, FilterChain, ServletRequest, ServletResponse}
import jakarta.servlet.http.{HttpServletRequest, HttpServletResponse}
import org.apache.spark.{SparkConf, SparkContext}
import org.apache.spark.ui.SparkUI

/**
 * Spark's UI, on a loopback port that answers only this process. Spark keeps what the UI shows
 * whether or not there is one, so it can be started long after the context, and misses nothing.
 */
final class PrivateUi(sc: SparkContext) {
  private val conf = new SparkConf(false) {
    override def getenv(name: String): String =
      if (name == "SPARK_LOCAL_IP") PrivateUi.Host else super.getenv(name)
  }
    .setAll(sc.getConf.getAll.toSeq)
    .set("spark.ui.port", "0")
    .set("spark.ui.filters", classOf[PrivateUi.RequireKey].getName)

  private val ui = SparkUI.create(
    Some(sc),
    sc.statusStore,
    conf,
    sc.env.securityManager,
    sc.appName,
    "",
    sc.startTime
  )
  ui.setAppId(sc.applicationId)
  ui.bind()
  PrivateUi.connections.watch(ui)
  ui.attachAllHandlers()

  /** Asks for a page, whose links are to begin with `prefix`. `path` begins with a slash. */
  def get(prefix: String, path: String): HttpURLConnection = {
    val url = URI.create(s"http://${PrivateUi.Host}:${ui.boundPort}$path").toURL
    val request = url.openConnection(Proxy.NO_PROXY).asInstanceOf[HttpURLConnection]
    request.setInstanceFollowRedirects(false)
    request.setReadTimeout(PrivateUi.PatienceMillis)
    request.setRequestProperty("Accept", "*/*")
    request.setRequestProperty("X-Forwarded-Context", prefix)
    request.setRequestProperty(PrivateUi.KeyHeader, PrivateUi.Key)
    request
  }
}

object PrivateUi {
  private val Host = "127.0.0.1"
  private val PatienceMillis = 15000
  private val KeyHeader = "X-Carpool-Key"
  private val Key = UUID.randomUUID().toString
  private val connections = new UiConnections

  /** The host's other users can reach the port too. */
  final class RequireKey extends Filter {
    override def doFilter(in: ServletRequest, out: ServletResponse, next: FilterChain): Unit = {
      val shown = Option(in.asInstanceOf[HttpServletRequest].getHeader(KeyHeader))
      if (shown.exists(key => MessageDigest.isEqual(key.getBytes, Key.getBytes))) {
        connections.release(in.getRemoteAddr, in.getRemotePort)
        next.doFilter(in, out)
      } else out.asInstanceOf[HttpServletResponse].sendError(HttpServletResponse.SC_UNAUTHORIZED)
    }
  }
}
