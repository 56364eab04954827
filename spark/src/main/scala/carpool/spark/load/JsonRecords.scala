package carpool.spark.load

import scala.util.{Try, Using}

import com.fasterxml.jackson.core.JsonParser

private object JsonRecords {

  /**
   * Spark takes the first value of a line, or with `multiLine` of a file, and ignores the rest.
   *
   * @return the line at which there is a rest. The parser is closed.
   */
  def lineOfRest(parser: JsonParser): Option[Long] = Using.resource(parser) { _ =>
    parser.nextToken()
    parser.skipChildren()
    val hasRest = Try(parser.nextToken() != null).getOrElse(true)
    Option.when(hasRest)(parser.currentLocation.getLineNr.toLong)
  }
}
