package org.apache.spark.carpool

import org.apache.spark.sql.util.SchemaUtils
import org.apache.spark.util.Utils

/** Spark's own rules for the text in a cell of `Dataset.show`. */
object DisplayText {
  def escaped(text: String): String = SchemaUtils.escapeMetaCharacters(text)

  /** In a terminal's columns, of which a full-width character takes two. */
  def width(text: String): Int = Utils.stringHalfWidth(text)
}
