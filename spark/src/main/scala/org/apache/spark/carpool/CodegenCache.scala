package org.apache.spark.carpool

import carpool.spark.common.Settings
import org.apache.spark.sql.catalyst.expressions.codegen.CodeGenerator
import org.apache.spark.sql.internal.{SQLConf, StaticSQLConf}

/** Spark's cache of compiled generated classes, of which each JVM has one. */
object CodegenCache {

  /**
   * Creates the cache with the size in `Settings.Engine`. Spark takes the size from the first thread
   * that generates code. Our tasks do not carry the session's settings, so a task would give it
   * Spark's default of 100 classes, which is too few for a night. See journal/executor-cpu.md.
   */
  def initialize(): Unit = {
    val key = StaticSQLConf.CODEGEN_CACHE_MAX_ENTRIES.key
    val conf = new SQLConf
    conf.setConfString(key, Settings.Engine(key))
    SQLConf.withExistingConf(conf)(CodeGenerator)
  }
}
