package carpool.spark.stage.context

import java.time.Duration

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import com.google.common.cache.CacheBuilder

/** The stored files that tasks have lately asked every holder for in vain. Thread-safe. */
private[spark] final class MissingBlobs {

  /** A task that still lacks its file fails again within this time. */
  private val recent = CacheBuilder.newBuilder
    .expireAfterWrite(Duration.ofSeconds(10))
    .maximumSize(10000)
    .build[Digest, Digest]()

  def add(file: Digest): Unit = recent.put(file, file)

  def all: Set[Digest] = recent.asMap.keySet.asScala.toSet
}
