package carpool.spark.show

import org.apache.commons.lang3.StringUtils
import org.apache.spark.carpool.DisplayText
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BoundReference, ToPrettyString}
import org.apache.spark.sql.types.StructType

/** Lays rows out as `Dataset.show` does, which would need a Spark context. */
private[show] object TextTable {
  val WidestCellChars = 100
  private val NarrowestColumn = 3

  /** @param rows if there are more than `shown`, the last line says so */
  def of(schema: StructType, rows: Seq[InternalRow], shown: Int, timeZone: String): String = {
    val values = schema.zipWithIndex.map { case (column, index) =>
      ToPrettyString(BoundReference(index, column.dataType, nullable = true), Some(timeZone))
    }
    val body = rows.take(shown).map { row =>
      values.map { value =>
        StringUtils.abbreviate(DisplayText.escaped(value.eval(row).toString), WidestCellChars)
      }
    }
    val heading = schema.map(column => DisplayText.escaped(column.name))
    val widths =
      (heading +: body).transpose.map(_.map(DisplayText.width).max.max(NarrowestColumn))
    def line(cells: Seq[String]) = cells
      .zip(widths)
      .map { case (cell, width) => " " * (width - DisplayText.width(cell)) + cell }
      .mkString("|", "|", "|")
    val rule = widths.map("-" * _).mkString("+", "+", "+")
    val more = Option.when(rows.size > shown) {
      s"only showing top $shown ${if (shown == 1) "row" else "rows"}"
    }
    (Seq(rule, line(heading), rule) ++ body.map(line) ++ Seq(rule) ++ more).mkString("\n")
  }
}
