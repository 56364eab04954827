package carpool.spark.hadoop

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import org.apache.spark.SparkThrowable

import carpool.metadata.common.UserError
import carpool.spark.common.Failures.causes

/** Turns the deep failures of Spark's readers into one line that names the file. */
private[spark] object ReadErrors {
  private val MaxQuotedChars = 200

  /** Matches running out of memory, however Spark has wrapped it. */
  object OutOfMemory {
    def unapply(failure: Throwable): Option[Throwable] =
      causes(failure).find(_.isInstanceOf[OutOfMemoryError])
  }

  /** Matches what a bad file can make a reader throw. One huge record can exhaust the heap. */
  object BadFile {
    def unapply(failure: Throwable): Option[Throwable] =
      NonFatal.unapply(failure).orElse(OutOfMemory.unapply(failure))
  }

  def unreadable(file: String, failure: Throwable): UserError = {
    val tooLarge = causes(failure).collectFirst {
      case _: OutOfMemoryError => "a record in it is too large for this process's memory"
      case line: RecordLimit.Exceeded => line.getMessage
    }
    tooLarge.fold(damaged(file, failure)) { problem =>
      new UserError(
        s"cannot read ${shown(file)}: $problem; remove the file, or if it is right give more memory, " +
          "by CARPOOL_CLIENT_OPTS=-Xmx16g for a load or spark.driver.memory for a program"
      )
    }
  }

  /** Runs a step that reads the file, and names the file if it fails. */
  def blaming[T](file: String)(step: => T): T =
    try step
    catch {
      case e: UserError => throw e
      case BadFile(e) => throw unreadable(file, e)
    }

  private def damaged(file: String, failure: Throwable): UserError = new UserError(
    s"cannot read ${shown(file)}: ${reason(failure)}; repair or remove it, or check --format and --schema"
  )

  def malformed(file: String, line: Long, record: String): UserError = {
    val advice =
      if (record.trim.matches("[\\[{]"))
        "give --option multiLine=true if records span lines"
      else if (line == 1) "check --format, --schema and, for CSV, --option header=true"
      else "check --format and --schema, or give --option mode=DROPMALFORMED"
    new UserError(
      s"${shown(file)}, line $line: malformed record '${brief(record)}'; correct the line, or $advice"
    )
  }

  def fileNamedIn(failure: Throwable): Option[String] =
    causes(failure)
      .collect { case e: SparkThrowable => e.getMessageParameters.asScala }
      .flatMap(parameters => parameters.get("path").orElse(parameters.get("file")))
      .headOption

  /** The innermost message, which is the one that says what is wrong. */
  def reason(failure: Throwable): String =
    causes(failure).flatMap(e => Option(e.getMessage)).lastOption.fold(failure.toString)(brief)

  /** A local file as the user would write it. */
  def shown(file: String): String = file.replaceFirst("^file:/+", "/")

  /** One short line, safe to print on a terminal. */
  def brief(text: String): String = {
    val line = text.trim.takeWhile(_ != '\n').replaceAll("\\p{Cntrl}", " ").stripSuffix(".")
    if (line.length > MaxQuotedChars) line.take(MaxQuotedChars) + "..." else line
  }
}
