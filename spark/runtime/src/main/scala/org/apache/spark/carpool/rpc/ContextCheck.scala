package org.apache.spark.carpool.rpc

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.hadoop.conf.Configuration
import org.apache.spark.deploy.SparkHadoopUtil
import org.apache.spark.internal.config.EXECUTOR_ID
import org.apache.spark.SparkConf

/**
 * Shows the settings of each `SparkContext` in this JVM to a check, before the context opens a port.
 *
 * A plug-in cannot do that: Spark starts it after its RPC port and its UI, and only if the settings
 * name it. But the first thing that a context makes is its security manager, which asks a singleton
 * for a Hadoop configuration. The check is put into that singleton.
 */
object ContextCheck {

  /** @param check throws to keep the context from starting. It may see one context several times. */
  def install(check: Map[String, String] => Unit): Unit = {
    val checking = new SparkHadoopUtil {
      override def newConfiguration(conf: SparkConf): Configuration = {
        // Only a context's own settings have both of these.
        if (conf.contains(EXECUTOR_ID) && conf.contains("spark.app.startTime")) {
          check(conf.getAll.toMap)
        }
        super.newConfiguration(conf)
      }
    }
    SparkHadoopUtil.get // The field is lazy, and would be overwritten at its first use.
    FieldUtils.writeStaticField(SparkHadoopUtil.getClass, "instance", checking, true)
    require(SparkHadoopUtil.get eq checking, "cannot check the settings of this version of Spark")
  }
}
