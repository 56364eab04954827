package carpool.spark.load

import java.nio.file.Path

import scala.util.{Random, Try}

import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.io.TempDir

import carpool.metadata.common.UserError

/**
 * Writes random tables in mixed dialects, encodings, units and compressions, and loads and appends
 * them. Each load gives the values that were written, or is refused. Files that are written alike
 * must load, with at most one option, which the refusal names.
 *
 * `-Dloads.seed=7 -Dloads.tables=1000` draws others.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RandomLoadTest {
  import RandomLoadTest._

  private val loads = new Loads
  private val seed = Integer.getInteger("loads.seed", 1).toInt
  private val tables = Integer.getInteger("loads.tables", 30).toInt

  @AfterAll def stop(): Unit = loads.close()

  @Test def csv(@TempDir dir: Path): Unit = check(dir, Texts, CsvStyle.draw)

  @Test def json(@TempDir dir: Path): Unit = check(dir, Texts, JsonStyle.draw)

  @Test def parquet(@TempDir dir: Path): Unit = check(dir, Typed, ParquetStyle.draw)

  private def check(dir: Path, kinds: Seq[Kind], drawStyle: Random => Style): Unit =
    for (number <- 0 until tables) {
      val random = new Random(new Random(seed * 100003L + number).nextLong())
      val columns = Id +: random.shuffle(kinds).take(random.between(1, 4))
      val isAlike = random.nextBoolean()
      val usual = drawStyle(random)
      def write(folder: String, files: Int) = (0 until files).flatMap { file =>
        val rows = Seq.fill(random.between(1, 6))(columns.map { kind =>
          Option.when(kind == Id || random.nextInt(6) > 0)(pick(random, kind.values))
        })
        val style = if (isAlike) usual else drawStyle(random)
        style.write(loads, dir.resolve(s"$number/$folder/$file"), columns, rows)
        rows
      }
      val what = s"table $number of seed $seed, in $usual"

      def load(folder: String, rows: Seq[Row], table: Option[StructType]) = {
        def attempt(options: Map[String, String]) =
          try Right(loads(Origin(s"$dir/$number/$folder", options = options), table))
          catch { case refusal: UserError => Left(refusal.getMessage) }
        val outcome = attempt(Map.empty).left.flatMap { message =>
          usual.options.find(o => isAlike && message.contains(s"--option ${o._1}=")) match {
            case Some(option) => attempt(Map(option))
            case None => Left(message)
          }
        }
        for (loaded <- outcome) {
          val places =
            columns.map(kind => loaded.columns.names.indexWhere(kind.name.equalsIgnoreCase))
          assertEquals(rows.size, loaded.rows.size, what)
          for ((written, stored) <- rows.zip(loaded.rows); (kind, i) <- columns.zipWithIndex) {
            val value = if (places(i) < 0) "null" else stored(places(i))
            assertTrue(
              written(i).fold(value == "null")(kind.isSame(_, value)),
              s"$what: ${written(i)} in ${kind.name} became '$value'"
            )
          }
        }
        outcome
      }
      val first = load("first", write("first", random.between(if (isAlike) 1 else 3, 5)), None)
      assertTrue(!isAlike || first.isRight, s"$what was refused: $first")
      // The first files may have given a column a type that cannot hold the next ones' values.
      for (table <- first) load("next", write("next", random.between(1, 3)), Some(table.columns))
    }
}

private[load] object RandomLoadTest {
  private type Row = Seq[Option[String]]

  private def pick[T](random: Random, all: Seq[T]): T = all(random.nextInt(all.size))

  /** @param types in DuckDB's SQL, each of which holds all of the values */
  private final case class Kind(
      name: String,
      values: Seq[String],
      isNumber: Boolean = false,
      types: Seq[String] = Seq("VARCHAR")
  ) {
    def isSame(written: String, stored: String): Boolean = written == stored || {
      def nanoseconds =
        java.time.Instant.parse(written.replace(' ', 'T') + "Z").getEpochSecond * 1e9
      if (isNumber) Try(BigDecimal.exact(written) == BigDecimal.exact(stored)).getOrElse(false)
      else if (types.contains("TIMESTAMP_NS")) stored.toDoubleOption.contains(nanoseconds)
      else stored == s"$written 00:00:00"
    }
  }

  private val Id = Kind("id", Seq("1", "22", "-333"), true, Seq("SMALLINT", "INT", "BIGINT"))

  private val Note = Kind(
    "note",
    Seq(
      "Müller",
      "5 €",
      "a, b",
      "x;y",
      "5\" pipe",
      "\"hi\"",
      "two\nlines",
      "c:\\x",
      "\\\\d, \\",
      "#1"
    )
  )

  private val Texts = Seq(
    Note,
    Kind("zip", Seq("02134", "2134", "+47", "1D", "12E3")),
    Kind("opens", Seq("08:30", "17:45")),
    Kind("kg", Seq("1.5", "12.50", "1e-05", "7", "0.30000000000000004"), isNumber = true),
    Kind("big", Seq("9007199254740993", "0.5", "1" * 30, "1" * 40), isNumber = true),
    Kind("due", Seq("2026-03-01", "2026-03-02 17:45:00", "2026-03-02 17:45:00.123456789"))
  )

  private val Typed = Seq(
    Note,
    Kind("count", Seq("7", "70000"), true, Seq("INT", "BIGINT", "DECIMAL(18,2)", "DOUBLE")),
    Kind(
      "price",
      Seq("1.25", "-3.5"),
      true,
      Seq("DECIMAL(9,2)", "DECIMAL(30,4)", "FLOAT", "DOUBLE")
    ),
    Kind("at", Seq("2026-03-01 10:00:00"), types = Seq("TIMESTAMP_NS", "TIMESTAMP_MS", "TIMESTAMP"))
  )

  private val Endings = Seq("", "", "", ".gz", ".bz2", ".zst", ".lz4", ".snappy")

  private trait Style {

    /** Those that a user would give, if a refusal named them. */
    def options: Map[String, String]

    def write(loads: Loads, stem: Path, columns: Seq[Kind], rows: Seq[Row]): Unit

    protected def writeText(loads: Loads, file: String, text: String, encoding: String): Unit = {
      loads.write(Path.of(file), loads.packed(file, text.getBytes(encoding)))
      loads.write(Path.of(file).resolveSibling("_SUCCESS"), Array.emptyByteArray)
    }
  }

  private final case class CsvStyle(
      separator: String,
      escape: String,
      lineEnd: String,
      encoding: String,
      ending: String,
      isReversed: Boolean
  ) extends Style {
    def options: Map[String, String] = Map("encoding" -> encoding, "escape" -> escape)

    def write(loads: Loads, stem: Path, columns: Seq[Kind], rows: Seq[Row]): Unit = {
      def quoted(text: String) =
        if (!text.exists(s"\"\n$separator".contains(_))) text
        else
          text
            .flatMap(c => if (s"\"$escape".contains(c)) s"$escape$c" else s"$c")
            .mkString("\"", "", "\"")
      val records = columns.map(_.name) +: rows.map(_.map(_.fold("")(quoted)))
      val lines = records.map(all => (if (isReversed) all.reverse else all).mkString(separator))
      writeText(loads, s"$stem.csv$ending", lines.map(_ + lineEnd).mkString, encoding)
    }
  }

  private object CsvStyle {
    def draw(random: Random): Style = {
      // Only Spark escapes with a backslash, and it writes UTF-8.
      val (escape, encoding) =
        pick(random, ("\\" -> "UTF-8") +: Seq("UTF-8", "windows-1252", "UTF-16").map("\"" -> _))
      CsvStyle(
        pick(random, Seq(",", ",", ";", "\t")),
        escape,
        pick(random, Seq("\n", "\r\n")),
        encoding,
        pick(random, Endings),
        random.nextInt(4) == 0
      )
    }
  }

  private final case class JsonStyle(encoding: String, ending: String, isUpperCase: Boolean)
      extends Style {
    def options: Map[String, String] = Map("encoding" -> encoding)

    def write(loads: Loads, stem: Path, columns: Seq[Kind], rows: Seq[Row]): Unit = {
      def quoted(text: String) =
        "\"" + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + "\""
      val lines = rows.map { row =>
        val pairs = columns.zip(row).collect { case (kind, Some(value)) =>
          val key = if (isUpperCase && kind == Id) "ID" else kind.name
          s"${quoted(key)}: ${if (kind.isNumber) value else quoted(value)}"
        }
        pairs.mkString("{", ", ", "}\n")
      }
      writeText(loads, s"$stem.json$ending", lines.mkString, encoding)
    }
  }

  private object JsonStyle {
    def draw(random: Random): Style = JsonStyle(
      pick(random, Seq("UTF-8", "UTF-8", "windows-1252")),
      pick(random, Endings),
      random.nextInt(6) == 0
    )
  }

  /** One column has the chosen type and the rest their first, so that one refusal hides no other. */
  private final case class ParquetStyle(column: String, choice: Int) extends Style {
    def options: Map[String, String] = Map.empty

    def write(loads: Loads, stem: Path, columns: Seq[Kind], rows: Seq[Row]): Unit = {
      val values = rows.map { row =>
        val cells = columns.zip(row).map { case (kind, value) =>
          val written = kind.types(if (kind.name == column) choice % kind.types.size else 0)
          s"${value.fold("NULL")(text => s"'$text'")}::$written"
        }
        cells.mkString("(", ", ", ")")
      }
      val names = columns.map(kind => s"\"${kind.name}\"").mkString(", ")
      loads.exported(Path.of(s"$stem.parquet"), s"FROM (VALUES ${values.mkString(", ")}) t($names)")
    }
  }

  private object ParquetStyle {
    def draw(random: Random): Style =
      ParquetStyle(pick(random, Id +: Typed).name, random.nextInt(12))
  }
}
