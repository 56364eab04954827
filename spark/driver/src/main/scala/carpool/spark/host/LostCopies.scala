package carpool.spark.host

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.catalog.{Catalog, Segment}
import carpool.metadata.common.Names

/** Drops a copy of files whose lost chunk was not made again, or every later run would fail on it too. */
private object LostCopies {

  /** Blocks. */
  def dropThoseWith(lost: Digest, catalog: Catalog): Unit = {
    def isLost(segment: Segment) = segment.chunksWithDigest(_ == lost).findAny.isPresent
    for (table <- catalog.tables.asScala if table.name.startsWith(Names.CACHED_FILES_PREFIX)) {
      if (table.segments.asScala.exists(isLost)) {
        // Only the lake's cache notices a missing segment. Any other copy must go whole.
        if (!table.name.startsWith(Names.LAKE_CACHE_PREFIX)) catalog.drop(table.name)
        else catalog.changeSegments(table.name, _.asScala.filterNot(isLost).asJava)
      }
    }
  }
}
