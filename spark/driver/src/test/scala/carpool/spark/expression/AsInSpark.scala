package carpool.spark.expression

import scala.util.{Failure, Success, Try}

import carpool.spark.adaptive.LocalJobs
import org.junit.jupiter.api.Assertions.assertEquals

/** Compares many jobs with stock Spark, and reports all that differ. */
private[spark] object AsInSpark {

  /** Stock Spark then reads unsafe rows with generated code, as it does after a shuffle. */
  def load(jobs: LocalJobs, name: String, sql: String, chunks: Int): Unit = {
    jobs.load(name, sql, chunks)
    jobs.session.table(name).localCheckpoint().createOrReplaceTempView(name)
  }

  /** Stock Spark must give rows for each query. */
  def check(jobs: LocalJobs, settings: Map[String, String] = Map.empty)(queries: String*): Unit = {
    val problems = queries.flatMap { sql =>
      Try(jobs.onStockSpark(sql)).map(expected => expected -> Try(jobs.run(sql, settings))) match {
        case Failure(error) => Some(s"stock Spark fails on $sql: ${firstLine(error)}")
        case Success((Seq(), _)) => Some(s"stock Spark gives no row for $sql")
        case Success((_, Failure(error))) => Some(s"$sql: ${firstLine(error)}")
        case Success((expected, Success(result))) =>
          Option.when(result.sorted != expected) {
            s"$sql: ${result.sorted.diff(expected).take(2)} for ${expected.diff(result.sorted).take(2)}"
          }
      }
    }
    assertEquals("", problems.mkString("\n"))
  }

  def firstLine(error: Throwable): String = error.toString.linesIterator.next().take(200)
}
