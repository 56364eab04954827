package carpool.spark.load.format

import java.io.BufferedReader
import java.nio.charset.StandardCharsets.UTF_8

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import com.fasterxml.jackson.core.JsonFactory
import org.apache.spark.sql.catalyst.json.{CreateJacksonParser, JSONOptions, JSONOptionsInRead}
import org.apache.spark.sql.execution.datasources.{
  CodecStreams,
  FileFormat,
  HadoopFileLinesReader,
  PartitionedFile
}
import org.apache.spark.sql.types._

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.JsonRecords._
import carpool.spark.load.source.{MarkedJsonFormat, SliceReader}

/** `--format json`. Spark reads only the keys that are spelt exactly as its columns are. */
private[load] object JsonSource extends SourceFormat {
  val name = "json"

  def reader: FileFormat = new MarkedJsonFormat

  val defaults: Map[String, String] = Map("maxstringlen" -> Int.MaxValue.toString)

  protected def optionNames: Iterable[String] =
    JSONOptions.getAllOptions ++ Seq("maxStringLen", "maxNumLen", "maxNestingDepth")

  def examine(files: NewFiles, chosen: Map[String, String], wanted: Wanted): Reading = {
    val options = decodingOptions(files, chosen)
    def passWith(columns: StructType) = new Pass(files, Reading(options, columns), wanted)
    val pass = wanted.types.map(passWith).getOrElse {
      // Inference passes over malformed records, so that the survey can name their lines.
      val lenient = Option.when(SourceFormat.isStrict(options))("mode" -> "DROPMALFORMED")
      val first = passWith(files.inferColumns(options ++ lenient))
      val changed = first.changedFields
      if (changed.isEmpty) first
      else passWith(asText(first.reading.columns, Nil, changed).asInstanceOf[StructType])
    }
    pass.requireSound()
    val keys = StructType(pass.folderKeys.map(StructField(_, StringType)))
    for (key <- keys)
      FolderValues.requireRepeated(files, Reading(options, StructType(Seq(key))), hasNulls = false)
    pass.reading
  }

  /** Checks the files' encoding, and adds what Spark needs in order to read it. */
  private def decodingOptions(files: NewFiles, chosen: Map[String, String]) = {
    val charset = TextFile.charsetOf(chosen)
    val isMultiLine = chosen.get("multiline").exists(_.toBoolean)
    files.map { file =>
      val text = new TextFile(file, charset.getOrElse(UTF_8), files.conf)
      text.requireUnpacked()
      // The parser tells the encoding of a whole document by itself.
      if (charset.nonEmpty || !(isMultiLine && text.isUtf16)) {
        text.requireCharset()
        if (charset.nonEmpty || SourceFormat.isStrict(chosen)) text.requireDecodable()
      }
    }
    val needed = charset.filter(_ != UTF_8 && !isMultiLine).map { other =>
      if (JSONOptionsInRead.denyList.contains(other)) "multiline" -> "true" else "linesep" -> "\n"
    }
    charset.filter(JSONOptionsInRead.denyList.contains).filter { marked =>
      !isMultiLine && !chosen.contains("linesep") &&
      files.map(new TextFile(_, marked, files.conf).read(beginsWithRecord)).forall(identity)
    } match {
      case Some(marked) =>
        chosen -- Seq("encoding", "charset") + (MarkedJsonFormat.Key -> marked.name)
      case None => needed.toMap ++ chosen
    }
  }

  /** Whether the first line has a whole value, and is not the start of a document. */
  private def beginsWithRecord(text: BufferedReader): Boolean =
    text.lines.iterator.asScala.find(_.trim.nonEmpty).forall { line =>
      Try(Using.resource(new JsonFactory().createParser(line)) { parser =>
        parser.nextToken()
        parser.skipChildren()
      }).isSuccess
    }

  private def asText(kind: DataType, path: Seq[String], fields: Set[Seq[String]]): DataType =
    kind match {
      case struct: StructType =>
        StructType(struct.map(f => f.copy(dataType = asText(f.dataType, path :+ f.name, fields))))
      case array: ArrayType => array.copy(elementType = asText(array.elementType, path, fields))
      case _ => if (fields(path)) StringType else kind
    }

  /** A fault, and how to find its line, which takes another pass over the file. */
  private final case class Located(fault: Fault, file: String, line: () => Long)

  private final case class Result(faults: Seq[Located], seen: Set[Seq[String]], keys: Set[String])

  /** One pass over all the records. */
  private final class Pass(files: NewFiles, val reading: Reading, wanted: Wanted) {
    private val results =
      if (reading.columns.isEmpty) Nil else files.mapSlices(reading, SliceReader.Refuse)(walk)
    private val faults = results.flatMap(_.faults)
    private val isStrict = SourceFormat.isStrict(reading.options)

    def folderKeys: Seq[String] = results.flatMap(_.keys).distinct

    def changedFields: Set[Seq[String]] =
      faults.map(_.fault).collect { case Changed(path, _, _) => path }.toSet

    def requireSound(): Unit = {
      val seen = results.flatMap(_.seen).toSet
      val unseen = fieldsOf(reading.columns).filterNot(seen)
      for (Located(fault, file, line) <- faults) {
        def place = s"${ReadErrors.shown(file)}, line ${line()}"
        def refuse(problem: String) = throw new UserError(s"$place: $problem")
        val key = ReadErrors.brief(fault.path.mkString("."))
        fault match {
          case Rest =>
            refuse(
              "malformed record, with more after its JSON value; put each record on one line of " +
                "its own, in a file that is read without --option multiLine=true"
            )
          case Repeated(_) => refuse(s"an object has the key '$key' twice; correct the line")
          case HalfCharacter(_) =>
            if (isStrict)
              refuse(
                s"a text in '$key' has half of a character, a surrogate without its partner; " +
                  "correct the line, or give --option mode=PERMISSIVE to load it as '?'"
              )
          case Changed(_, text, by) => throw exact.refusal(place, key, text, by)
          case Unknown(_, Some(spelling)) =>
            refuse(
              s"the key '$key' is spelt '$spelling' in ${wanted.owner}; load the files of each " +
                "spelling by themselves, with --append and a --schema that spells it as they do"
            )
          case Unknown(_, _) if !wanted.isChosen =>
            refuse(
              s"the key '$key' is not a column of ${wanted.owner}; give --schema to leave it " +
                "out, or load all of the files without --append to replace the table"
            )
          // `--schema` may leave keys out. But this one may be another's new or true name.
          case Unknown(path, _) =>
            for (absent <- unseen.find(_.init == path.init) if isStrict)
              refuse(
                s"the key '$key' is not in --schema, and no record has its '${absent.mkString(".")}'; " +
                  "check the names, or give --option mode=PERMISSIVE if both are as you mean them"
              )
        }
      }
    }

    private def exact = new ExactValues(reading.options, wanted.isChosen)

    private def walk(slice: PartitionedFile, reader: SliceReader): Result = {
      val options = new JSONOptionsInRead(reading.options, "UTC")
      val parsers = options.buildJsonFactory()
      val marked = reading.options.get(MarkedJsonFormat.Key)
      val records = new JsonRecords(reading.columns, files.folderColumns, options, exact)
      val located = mutable.Buffer.empty[Located]
      def note(fault: Fault, line: () => Long): Unit =
        located += Located(fault, slice.toPath.toString, line)
      if (options.multiLine)
        Using.resource(CodecStreams.createInputStream(files.conf, slice.toPath)) { in =>
          val parser = options.encoding.fold(CreateJacksonParser.inputStream(parsers, in)) {
            CreateJacksonParser.inputStream(_, parsers, in)
          }
          records.check(parser).foreach(finding => note(finding.fault, () => finding.line))
        }
      else if (marked.nonEmpty)
        Using.resource(MarkedJsonFormat.open(slice.toPath, marked.get, files.conf)) { text =>
          for {
            (line, index) <- text.lines.iterator.asScala.zipWithIndex
            finding <- records.check(parsers.createParser(line))
          } note(finding.fault, () => index + 1L)
        }
      else
        Using.resource(new HadoopFileLinesReader(slice, options.lineSeparatorInRead, files.conf)) {
          _.foreach { text =>
            val parser = options.encoding.fold(CreateJacksonParser.text(parsers, text)) {
              CreateJacksonParser.text(_, parsers, text)
            }
            for (finding <- records.check(parser)) {
              val record = text.toString
              note(finding.fault, () => reader.lineOf(record, slice))
            }
          }
        }
      Result(located.toSeq, records.seenFields, records.folderKeys.toSet)
    }
  }
}
