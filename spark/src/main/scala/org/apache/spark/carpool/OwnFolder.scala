package org.apache.spark.carpool

import java.io.File

import carpool.spark.program.compat.{BytecodePatch, Interception}
import javassist.expr.{ExprEditor, NewExpr}

/**
 * On a Spark cluster an executor's working folder holds its application's files. In a shared executor
 * the program's own folder takes that place, for `SparkFiles`, `TRANSFORM` and `pipe`.
 */
object OwnFolder {
  private val Self = getClass.getName.stripSuffix("$")

  /** For a process that runs tasks. The JVM must have the agent of [[Interception]]. */
  def install(): Unit = {
    Interception.change(BytecodePatch.TaskFiles) { method =>
      val file = if (method.getName == "get") "new java.io.File(own, $1)" else "own"
      method.insertBefore(
        s"{ java.io.File own = $Self.orNull(); if (own != null) return $file.getAbsolutePath(); }"
      )
    }
    Interception.change(BytecodePatch.PipeFolder)(_.instrument(InOwnFolder))
  }

  private object InOwnFolder extends ExprEditor {
    override def edit(creation: NewExpr): Unit = creation.getClassName match {
      case "java.lang.ProcessBuilder" =>
        creation.replace(s"{ $$_ = $$proceed($$$$); $$_.directory($Self.orNull()); }")
      // With separateWorkingDir, the command gets a new folder of links to the files of ".".
      case "java.io.File" => creation.replace(s"$$_ = $$proceed($Self.inPlaceOfDot($$1));")
      case _ => ()
    }
  }

  /** For the intercepted methods. */
  def orNull(): File = ProgramEnvironment.current.map(_.folder.toFile).orNull

  /** For the intercepted methods. */
  def inPlaceOfDot(path: String): String =
    Option(orNull()).filter(_ => path == ".").fold(path)(_.getPath)
}
