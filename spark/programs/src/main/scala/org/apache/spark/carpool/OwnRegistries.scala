package org.apache.spark.carpool

import java.sql.DriverManager
import java.util.concurrent.atomic.AtomicReference
import java.util.concurrent.{ConcurrentHashMap, CopyOnWriteArrayList}
import java.util.{ServiceConfigurationError, ServiceLoader}

import scala.collection.{mutable, parallel}
import scala.concurrent.ExecutionContext
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.program.compat.ProgramClassLoader
import org.apache.commons.lang3.reflect.{FieldUtils, MethodUtils}
import org.apache.hadoop.fs.FileSystem
import org.apache.hadoop.io.compress.CompressionCodec
import org.apache.spark.sql.execution.python.EvaluatePython
import org.apache.spark.sql.jdbc.{JdbcDialect, JdbcDialects}
import org.apache.spark.sql.types.UDTRegistration
import org.apache.spark.util.Utils
import org.sparkproject.guava.cache.{CacheBuilder, CacheLoader}

/**
 * Gives each program in a shared executor its own copy of the registries and caches that Spark and
 * its libraries fill from a job's jars, files or keys. journal/state-between-jobs.md lists all such
 * state.
 */
private object OwnRegistries {
  import OwnStatics.{ownCopy, separateAll, Copy}

  /** Call it with the pool's class loader, from which the shared registries are filled. */
  def install(): Unit = {
    JdbcDialects.get("")
    DriverManager.getDrivers
    Class.forName(BytecodePatch.ParallelCollections.className) // It makes the global threads too.
    FileSystem.getFileSystemClass("file", null)
    Class.forName(BytecodePatch.CodecServices.className)
    UDTRegistration.exists("")
    EvaluatePython.registerPicklers()

    ownCopy(BytecodePatch.JdbcDialects, "dialects") { (loader, shared) =>
      offeredBy(loader, classOf[JdbcDialect]).reverse ++ shared.asInstanceOf[List[JdbcDialect]]
    }
    ownCopy(BytecodePatch.JdbcConnectionProviders, "providers") { (loader, _) =>
      val owner =
        Class.forName(BytecodePatch.JdbcConnectionProviders.className.replace("Base", "$"))
      val registry = FieldUtils.readStaticField(owner, "MODULE$")
      Utils.withContextClassLoader(loader)(MethodUtils.invokeMethod(registry, "loadProviders"))
    }
    ownCopy(BytecodePatch.FileSystemServices, "SERVICE_FILE_SYSTEMS") { (loader, shared) =>
      val byScheme = new java.util.HashMap(shared.asInstanceOf[java.util.Map[String, AnyRef]])
      for (fs <- offeredBy(loader, classOf[FileSystem]); scheme <- Try(fs.getScheme))
        byScheme.putIfAbsent(scheme, fs.getClass)
      byScheme
    }
    ownCopy(BytecodePatch.CodecServices, "CODEC_PROVIDERS") { (loader, _) =>
      ServiceLoader.load(classOf[CompressionCodec], loader)
    }
    ownCopy(BytecodePatch.XmlSchemas, "cache")((_, shared) => emptyLike(shared))
    ownCopy(BytecodePatch.OrcKeyProviders, "keyProviderCache") { (_, _) =>
      new ConcurrentHashMap[AnyRef, AnyRef]
    }
    ownCopy(BytecodePatch.RegisteredJdbcDrivers, "registeredDrivers") { (_, shared) =>
      shared.asInstanceOf[CopyOnWriteArrayList[_]].clone()
    }
    ownCopy(BytecodePatch.JodaZone, "cDefault")((_, _) => new AtomicReference[AnyRef])
    ownCopy(BytecodePatch.ScalaThreads, "global")((_, _) => ExecutionContext.fromExecutor(null))
    ownCopy(BytecodePatch.ParallelCollections, "defaultTaskSupport") { (_, _) =>
      new parallel.ExecutionContextTaskSupport(ExecutionContext.global)
    }
    ownCopy(BytecodePatch.AvroClasses, "classCache")((_, _) =>
      new ConcurrentHashMap[AnyRef, AnyRef]
    )
    ownCopy(BytecodePatch.Json4sTypes, "stringTypes") { (_, shared) =>
      shared.getClass.getConstructor().newInstance()
    }
    for (patch <- BytecodePatch.NamedClasses) ownCopies(patch) { (_, shared) =>
      new java.util.HashMap(shared.asInstanceOf[java.util.Map[AnyRef, AnyRef]])
    }
    ownCopies(BytecodePatch.UserTypes)((_, shared) =>
      shared.asInstanceOf[mutable.Map[_, _]].clone()
    )
    BytecodePatch.LibraryDefaults.foreach(separateAll(_, Map.empty))
    ownCopies(BytecodePatch.IcuLocale) {
      case (_, byCategory: Array[AnyRef]) => byCategory.clone()
      case (_, locale) => locale
    }
    separateAll(BytecodePatch.IcuZone, Map("defaultZone" -> ((_, _) => null)))
    ownCopies(BytecodePatch.HadoopSerializations)((_, _) => null)
    ownCopies(BytecodePatch.HiveInputContexts)((_, _) => new ConcurrentHashMap[AnyRef, AnyRef])
    Interception.around(BytecodePatch.Json4sClasses) { call =>
      val others = call.arguments.last.asInstanceOf[Iterable[ClassLoader]]
      val loaders = ProgramEnvironment.current.map(_.loader).toVector ++
        others.filterNot(_.isInstanceOf[ProgramClassLoader])
      call.proceed(Seq(call.arguments.head, loaders))
    }
    Interception.change(BytecodePatch.ParquetKeys) {
      _.insertBefore(s"$$1 = ${getClass.getName}.MODULE$$.ownToken($$1);")
    }
  }

  /** For the intercepted method. Parquet keeps keys by access token, which most jobs leave out. */
  def ownToken(token: String): String =
    ProgramEnvironment.current.fold(token)(program => s"$token ${program.folder}")

  /** Hive keeps the time zone and a session in each thread, whose next task is another program's. */
  def forgetStateOfThread(): Unit = StateOfThreads.foreach(_.remove())

  private lazy val StateOfThreads: Seq[ThreadLocal[_]] = Seq(
    "org.apache.hadoop.hive.serde2.io.DateWritable" -> "LOCAL_TIMEZONE",
    "org.apache.hadoop.hive.serde2.io.DateWritable" -> "LOCAL_CALENDAR",
    "org.apache.hadoop.hive.serde2.io.TimestampWritable" -> "threadLocalDateFormat",
    "org.apache.hadoop.hive.ql.io.parquet.timestamp.NanoTimeUtils" -> "parquetLocalCalendar",
    "org.apache.hive.common.util.DateUtils" -> "dateFormatLocal",
    "org.apache.hadoop.hive.ql.session.SessionState" -> "tss",
    "org.apache.hadoop.hive.ql.exec.MapredContext" -> "contexts",
    "org.apache.hadoop.hive.ql.io.IOContextMap" -> "sparkThreadLocal",
    "org.apache.hadoop.hive.ql.io.IOContextMap" -> "threadAttemptId"
  ).map { case (owner, field) =>
    FieldUtils.readStaticField(Class.forName(owner), field, true).asInstanceOf[ThreadLocal[_]]
  }

  private def ownCopies(patch: BytecodePatch)(copy: Copy): Unit =
    separateAll(patch, patch.fields.map(_ -> copy).toMap)

  /** The services in a program's own jars. As in Hadoop, one that cannot be loaded is left out. */
  def offeredBy[T](loader: ClassLoader, kind: Class[T]): List[T] = {
    val services = ServiceLoader.load(kind, loader).stream.iterator.asScala
    def next(): Option[Option[T]] =
      try services.nextOption().map(it => Option.when(it.`type`.getClassLoader eq loader)(it.get))
      catch { case _: ServiceConfigurationError | _: LinkageError => Some(None) }
    Iterator.continually(next()).takeWhile(_.nonEmpty).flatMap(_.flatten).toList
  }

  /** For a loading cache of the Guava that Spark has shaded. */
  private def emptyLike(cache: AnyRef): AnyRef = {
    val load =
      FieldUtils.readField(FieldUtils.readField(cache, "localCache", true), "defaultLoader", true)
    CacheBuilder.newBuilder.softValues.build(load.asInstanceOf[CacheLoader[AnyRef, AnyRef]])
  }
}
