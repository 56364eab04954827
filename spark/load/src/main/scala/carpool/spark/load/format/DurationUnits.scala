package carpool.spark.load.format

import java.nio.{ByteBuffer, ByteOrder}
import java.util.Base64

import scala.jdk.CollectionConverters._
import scala.util.Try

import com.fasterxml.jackson.databind.ObjectMapper
import org.apache.arrow.flatbuf.{Duration, Field, Message, Schema, Type}

import carpool.spark.load.format.Columns.lower

/** Parquet has no type for a duration, so only the writer's notes in the footer have its unit. */
private[load] object DurationUnits {

  /** By the paths in lower case of the values, as [[ParquetColumns.bigints]] writes them. */
  def in(notes: java.util.Map[String, String]): Map[String, String] = {
    def read(key: String)(parse: String => Iterable[(String, String)]) =
      Option(notes.get(key)).flatMap(note => Try(parse(note).toMap).toOption).getOrElse(Map.empty)
    read("pandas")(ofPandas) ++ read("ARROW:schema")(ofArrow)
  }

  private val PandasType = """timedelta64\[(\w+)\]|duration\[(\w+)\]\[pyarrow\]""".r
  private val mapper = new ObjectMapper

  private def ofPandas(note: String) =
    mapper.readTree(note).path("columns").asScala.flatMap { column =>
      Some(column.path("numpy_type").asText).collect { case PandasType(one, other) =>
        lower(column.path("field_name").asText) -> Option(one).getOrElse(other)
      }
    }

  /** In the order of Arrow's `TimeUnit`. */
  private val ArrowUnits = Seq("s", "ms", "us", "ns")

  /** pyarrow and Polars note their own schema, as a message that follows its length. */
  private def ofArrow(note: String) = {
    val bytes = ByteBuffer.wrap(Base64.getDecoder.decode(note)).order(ByteOrder.LITTLE_ENDIAN)
    // Since Arrow 0.15, a mark comes before the length.
    if (bytes.getInt() == -1) bytes.getInt()
    val schema = new Schema
    Message.getRootAsMessage(bytes).header(schema)
    // A damaged note may claim any number of fields, or have them contain each other.
    var fieldsLeft = bytes.limit
    def listed(count: Int, field: Int => Field) = {
      fieldsLeft -= count
      require(count >= 0 && fieldsLeft >= 0)
      (0 until count).map(field)
    }
    def children(field: Field) = listed(field.childrenLength, field.children(_))
    def within(path: String, field: Field, depth: Int): Seq[(String, String)] = {
      require(depth < MaxDepth)
      val inside = field.typeType match {
        case Type.Struct_ => children(field).map(child => s"$path.${lower(child.name)}" -> child)
        case Type.Map => Seq(s"$path.key", s"$path.value").zip(children(field).flatMap(children))
        case _ => children(field).map(path -> _)
      }
      if (field.typeType != Type.Duration) inside.flatMap(it => within(it._1, it._2, depth + 1))
      else Seq(path -> ArrowUnits(field.`type`(new Duration).asInstanceOf[Duration].unit.toInt))
    }
    listed(schema.fieldsLength, schema.fields(_)).flatMap(it => within(lower(it.name), it, 0))
  }

  private val MaxDepth = 100
}
