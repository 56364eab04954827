package carpool.spark.show

import java.io.{BufferedReader, InputStreamReader, PrintStream}
import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.spec.StoredFile
import carpool.node.client.{Download, PackedText}
import carpool.node.store.StoreClient
import carpool.spark.common.Settings
import carpool.spark.process.CommandMain
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructType, TimestampType}

/** `POOLDIR JOB ROWS`: prints the start of an output, and fetches only the files that it takes. */
object ShowMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    Using.Manager { use =>
      val pool = use(Pool.connect(Path.of(args(0))))
      val record = pool.journal.job(args(1)).orElseThrow()
      val files = record.completeOutput.files.asScala.toSeq
      val rows = args(2).toInt
      val timeZone =
        record.job.settings.getOrDefault(Settings.TimeZoneKey, Settings.Sql(Settings.TimeZoneKey))
      val store = new StoreClient(pool.newCalls(null))
      val download = new Download(pool.spec, pool.membership.live, store, _ => ())
      // The command line deletes this process's temporary folder.
      val scratch = Files.createTempDirectory("carpool-show")
      def fetch(file: StoredFile) = {
        download.into(scratch, Seq(file).asJava, _ => ())
        scratch.resolve(file.name)
      }

      val (parquet, text) = files.sortBy(_.name).partition(_.name.endsWith(".parquet"))
      Console.withOut(new PrintStream(System.out, true, UTF_8)) {
        showLines(text.iterator.map(fetch), rows)
        // A program that wrote several times has a folder for each.
        for ((folder, parts) <- parquet.groupBy(folderOf).toSeq.sortBy(_._1)) {
          if (folder.nonEmpty) println(folder)
          showTable(parts.to(LazyList).map(fetch), rows, timeZone)
        }
      }
    }.get
  }

  private def folderOf(file: StoredFile) = file.name.take(file.name.lastIndexOf('/') + 1)

  private def showLines(parts: Iterator[Path], rows: Int): Unit = Using.Manager { use =>
    val lines = parts.flatMap { part =>
      val reader = use(new BufferedReader(new InputStreamReader(PackedText.open(part), UTF_8)))
      reader.lines.iterator.asScala
    }
    lines.take(rows).foreach(println)
  }.get

  private def showTable(parts: LazyList[Path], rows: Int, timeZone: String): Unit = {
    val heads = parts.map(new ParquetHead(_))
    // One row too many shows that there are more.
    val first = heads.flatMap(_.take(rows + 1)).take(rows + 1).toVector
    println(TextTable.of(heads.head.schema, first, rows, timeZone))
    // A file holds instants, and the job may have changed its zone as it ran.
    if (hasTimestamps(heads.head.schema)) println(s"Timestamps are shown in $timeZone.")
  }

  private def hasTimestamps(kind: DataType): Boolean = kind match {
    case struct: StructType => struct.exists(field => hasTimestamps(field.dataType))
    case ArrayType(element, _) => hasTimestamps(element)
    case MapType(key, value, _) => hasTimestamps(key) || hasTimestamps(value)
    case _ => kind == TimestampType
  }
}
