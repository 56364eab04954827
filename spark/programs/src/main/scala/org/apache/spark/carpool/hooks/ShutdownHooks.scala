package org.apache.spark.carpool.hooks

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.commons.lang3.reflect.{FieldUtils, MethodUtils}
import org.apache.hadoop.util.ShutdownHookManager

/** The shutdown hooks of this JVM, both the JDK's and Hadoop's. Neither has a public list. */
object ShutdownHooks {

  /** Their hooks only stop threads, close logs or delete temporary files. */
  private val Harmless = Seq(
    "carpool.",
    "ch.qos.logback.",
    "com.amazonaws.",
    "com.github.luben.",
    "io.delta.",
    "io.grpc.",
    "io.netty.",
    "java.util.logging.",
    "java.util.prefs.",
    "jdk.",
    "org.apache.hadoop.",
    "org.apache.hive.",
    "org.apache.iceberg.",
    "org.apache.log4j.",
    "org.apache.logging.",
    "org.apache.spark.",
    "org.xerial.",
    "software.amazon.",
    "sun."
  )

  /** Whether any hook may have rows to flush, as far as its class tells. */
  def mayHoldData: Boolean =
    (ofTheJdk ++ ofHadoop).exists(hook => !Harmless.exists(hook.getClass.getName.startsWith))

  private def ofTheJdk: Seq[AnyRef] = {
    val owner = Class.forName("java.lang.ApplicationShutdownHooks")
    val threads = owner.synchronized {
      Option(FieldUtils.readStaticField(owner, "hooks", true))
        .map(_.asInstanceOf[java.util.Map[Thread, Thread]].keySet.asScala.toVector)
    }
    threads.toSeq.flatten.map(thread => workOf(thread).getOrElse(thread))
  }

  /** Java 17 keeps it in the first place, and Java 21 in the second. */
  private def workOf(thread: Thread): Option[AnyRef] = {
    def read(owner: AnyRef, field: String) = FieldUtils.readField(owner, field, true)
    Try(read(thread, "target"))
      .orElse(Try(read(read(thread, "holder"), "task")))
      .toOption
      .flatMap(Option(_))
  }

  private def ofHadoop: Seq[AnyRef] = MethodUtils
    .invokeMethod(ShutdownHookManager.get, true, "getShutdownHooksInOrder")
    .asInstanceOf[java.util.List[AnyRef]]
    .asScala
    .toSeq
    .map(FieldUtils.readField(_, "hook", true))
}
