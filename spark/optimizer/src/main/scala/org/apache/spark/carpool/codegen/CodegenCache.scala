package org.apache.spark.carpool.codegen

import java.lang.ref.WeakReference

import carpool.spark.common.Settings
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.internal.{SQLConf, StaticSQLConf}
import org.sparkproject.guava.cache.Cache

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

  /**
   * Returns an action that drops the classes compiled for a program's class loader. No other program
   * can use them, and they keep that loader and all its static data alive. The action does not.
   */
  def evictionOf(loader: ClassLoader): Runnable = {
    val weak = new WeakReference(loader)
    () => cache.asMap.keySet.removeIf { case (owner, _) => owner.get eq weak.get }
  }

  /** @param id stands for the class's source */
  def getOrAdd(loader: ClassLoader, id: String, sizes: ByteCodeStats)(
      load: => GeneratedClass
  ): GeneratedClass = cache.get((new LoaderKey(loader), id), () => (load, sizes))._1

  /** Like the one in Spark's keys, which is private. */
  private final class LoaderKey(loader: ClassLoader) extends WeakReference[AnyRef](loader) {
    override val hashCode: Int = System.identityHashCode(get)

    override def equals(other: Any): Boolean = other match {
      case key: LoaderKey => key.get eq get
      case _ => false
    }
  }

  private lazy val cache = {
    initialize()
    val wrapper = FieldUtils.readStaticField(CodeGenerator.getClass, "cache", true)
    FieldUtils
      .readField(wrapper, "cache", true)
      .asInstanceOf[Cache[(WeakReference[AnyRef], AnyRef), (GeneratedClass, ByteCodeStats)]]
  }
}
