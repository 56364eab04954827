package carpool.spark.explain

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.common.Json
import carpool.metadata.journal.Forecast
import carpool.spark.OneProcess
import carpool.spark.process.CommandMain

/** `POOLDIR REQUEST ANSWER`: reads a `Forecast.Request` from one file, and answers in the other. */
object ExplainMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    val request = Json.fromBytes(Files.readAllBytes(Path.of(args(1))), classOf[Forecast.Request])
    Using.resource(Pool.connect(Path.of(args(0)))) { pool =>
      Using.resource(new OneProcess(pool)) { process =>
        val secondsLeft = Option.when(request.deadlineMillis > 0)(
          (request.deadlineMillis - System.currentTimeMillis) / 1000
        )
        val forecaster =
          new Forecaster(pool, Path.of(args(0)), process, request.coding, secondsLeft)
        val answer = new Forecast.Answer(request.jobs.asScala.map(forecaster.of).asJava)
        Files.write(Path.of(args(2)), Json.toBytes(answer))
      }
    }
  }
}
