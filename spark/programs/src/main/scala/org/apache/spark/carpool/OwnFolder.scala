package org.apache.spark.carpool

import java.io.File

import javassist.expr.{ExprEditor, MethodCall}

import carpool.spark.patch.{BytecodePatch, Interception}

/**
 * On a Spark cluster an executor's working folder holds its application's files. In a shared executor
 * the program's own folder takes that place, for `SparkFiles` and for the commands that a task starts.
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
    Interception.change(BytecodePatch.PipeFolder)(_.instrument(new ExprEditor {
      override def edit(call: MethodCall): Unit =
        if (call.getClassName == "java.lang.ProcessBuilder" && call.getMethodName == "start")
          call.replace(
            s"{ if ($$0.directory() == null) $$0.directory($Self.orNull()); $$_ = $$proceed(); }"
          )
    }))
  }

  /** For the intercepted methods. */
  def orNull(): File = ProgramEnvironment.current match {
    case Some(program) => program.folder.toFile
    case None => null
  }
}
