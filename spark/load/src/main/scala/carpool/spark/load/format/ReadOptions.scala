package carpool.spark.load.format

import scala.jdk.CollectionConverters._
import scala.util.control.Exception.catching

import org.apache.spark.sql.catalyst.expressions.UnsafeProjection

import carpool.link.Digest
import carpool.metadata.catalog.Segment
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.Columns.lower
import carpool.spark.load.source.{MarkedJsonFormat, SliceReader}

/** The options that a command states for Spark's reader, beside those with which earlier loads read. */
private[load] final class ReadOptions(options: Map[String, String]) {
  import ReadOptions._

  private val stated = withLowerKeys(options)
  private val shaping = stated.filter { case (key, _) => shapesRows(key) }

  /** The options by which the command leaves out some of its path's files. */
  def filters: Seq[String] = Filters.filter(it => stated.contains(lower(it)))

  /** For the load's record, whose other options do not show which of them the loader worked out. */
  def note: Option[(String, String)] = Some(shaping.keySet.filterNot(isOnlyAnAnswer))
    .filter(_.nonEmpty)
    .map(keys => StatedKey -> keys.toSeq.sorted.mkString(","))

  /** Whether this command might make other rows of the segment's files. */
  def differFrom(segment: Segment): Boolean = !segment.isWrittenByProgram &&
    recordedIn(segment).fold(shaping.nonEmpty) { earlier =>
      keysOmittedFrom(earlier).nonEmpty || shaping.exists {
        // Files that a strict load took have no malformed record.
        case ("mode", mode) =>
          !SourceFormat.isStrict(earlier) && !earlier("mode").equalsIgnoreCase(mode)
        case ("encoding" | "charset", _) =>
          val marked = earlier.get(MarkedJsonFormat.Key).map("encoding" -> _)
          TextFile.charsetOf(earlier ++ marked) != TextFile.charsetOf(stated)
        case (key, value) =>
          !earlier.get(key).orElse(Silent.get(key).map(_.default)).contains(value)
      }
    }

  /** Refuses files whose values would differ under an option that earlier loads had, and this one lacks. */
  def requireNoneForgotten(
      earlier: Seq[Map[String, String]],
      files: NewFiles,
      reading: Reading
  ): Unit = {
    // Options under which the files are malformed leave no doubt.
    def digestsWith(more: Map[String, String]) = catching(classOf[UserError]).opt {
      val mode = stated.getOrElse("mode", SliceReader.Refuse)
      files.mapSlices(reading.copy(options = reading.options ++ more), mode) { (slice, reader) =>
        val (hasher, asBytes) = (Digest.hasher, UnsafeProjection.create(reading.columns.toNullable))
        reader.read(slice)(_.map(asBytes(_).getBytes).foreach(it => hasher.put(it, 0, it.length)))
        slice.toPath -> hasher.finish
      }
    }
    lazy val own = digestsWith(Map.empty)
    for {
      all <- earlier.map(omittedFrom).filter(_.nonEmpty).distinct
      (omitted, other) <- digestsWith(all).map(it => Iterator(all -> it)).getOrElse {
        // A format that no longer fits says nothing about the other options.
        all.grouped(1).filter(_ != all).flatMap(one => digestsWith(one).map(one -> _))
      }
      (file, _) <- own.flatMap(_.diff(other).headOption)
    } {
      def listed(value: String => String) =
        omitted.keys.toSeq.sorted
          .map(key => s"--option ${Silent(key).name}='${value(key)}'")
          .mkString(" ")
      throw new UserError(
        s"the table has rows that were read with ${listed(omitted)}, and " +
          s"${ReadErrors.shown(file.toString)} would have other values without that. Give it " +
          s"again, or give ${listed(Silent(_).default)} if the file is to be read without it"
      )
    }
  }

  private def omittedFrom(earlier: Map[String, String]) =
    earlier.view.filterKeys(keysOmittedFrom(earlier).filter(Silent.contains)).toMap

  /** An earlier release noted none, and may have chosen to remove spaces by itself. */
  private def keysOmittedFrom(earlier: Map[String, String]): Set[String] = earlier
    .get(StatedKey)
    .fold(earlier.keySet.filter(it => Silent.contains(it) && !it.endsWith("whitespace")))(
      _.split(',').toSet
    )
    .filterNot(key =>
      stated.contains(key) || Silent.get(key).exists(it => earlier.get(key).contains(it.default))
    )
}

private[load] object ReadOptions {
  private final case class SilentOption(name: String, default: String)

  private val StatedKey = "carpool.stated-options"

  /** Without one of these a file gives the same rows or is refused. The locale is remembered. */
  private def isOnlyAnAnswer(key: String) =
    Set("mode", "encoding", "charset", "locale")(key) || key.startsWith("carpool.")

  /** Without one of these a new file can load with other values. For the others it is examined. */
  private val Silent: Map[String, SilentOption] = Seq(
    SilentOption("timeZone", "UTC"),
    SilentOption("nullValue", ""),
    SilentOption("emptyValue", ""),
    SilentOption("comment", ""),
    SilentOption("quote", "\""),
    SilentOption("dateFormat", "yyyy-MM-dd"),
    SilentOption("timestampFormat", "yyyy-MM-dd HH:mm:ss"),
    SilentOption("timestampNTZFormat", "yyyy-MM-dd HH:mm:ss"),
    SilentOption("ignoreLeadingWhiteSpace", "false"),
    SilentOption("ignoreTrailingWhiteSpace", "false")
  ).map(it => lower(it.name) -> it).toMap

  private val Filters = Seq("pathGlobFilter", "modifiedBefore", "modifiedAfter")

  /** These choose the files or the columns' types, or set a limit. */
  private val Harmless = (Filters.toSet ++ Set(
    "recursiveFileLookup",
    "basePath",
    "ignoreInvalidPartitionPaths",
    "inferSchema",
    "samplingRatio",
    "mergeSchema",
    "maxColumns",
    "maxCharsPerColumn",
    "maxStringLen",
    "maxNumLen",
    "maxNestingDepth"
  )).map(lower)

  /** Other names with a dot are settings of Hadoop's. */
  private def shapesRows(key: String) =
    !Harmless(key) && (!key.contains('.') || key.startsWith("carpool."))

  /** None for a program's rows, and for files that an earlier release did not list. */
  def recordedIn(segment: Segment): Option[Map[String, String]] = for {
    load <- Option(segment.load)
    options <- Option(load.knownOptions)
  } yield withLowerKeys(options.asScala.toMap)

  private def withLowerKeys(options: Map[String, String]) =
    options.map { case (key, value) => lower(key) -> value }
}
