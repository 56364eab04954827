package carpool.spark.host

import scala.jdk.CollectionConverters._

import carpool.metadata.catalog.{Catalog, Segment}
import carpool.metadata.common.Names
import carpool.shuffle.health.StageFailure

/** Drops a copy of files that has lost a chunk, or every later run would find it and fail too. */
private object LostCopies {

  /** Blocks. A node names a chunk by its digest when it can fetch it from none of its holders. */
  def dropNamedBy(failure: StageFailure, catalog: Catalog): Unit = {
    def isLost(segment: Segment) =
      segment.chunks.asScala.exists(chunk => failure.getMessage.contains(s"blob ${chunk.digest}"))
    for (table <- catalog.tables.asScala if table.name.startsWith(Names.CACHED_FILES_PREFIX)) {
      if (table.segments.asScala.exists(isLost)) {
        // Only the lake's cache notices a missing segment. Any other copy must go whole.
        if (!table.name.startsWith(Names.LAKE_CACHE_PREFIX)) catalog.drop(table.name)
        else catalog.changeSegments(table.name, _.asScala.filterNot(isLost).asJava)
      }
    }
  }
}
