package org.apache.spark.carpool

import java.io.File

import javassist.expr.{ExprEditor, MethodCall}

import carpool.spark.patch.{BytecodePatch, Interception}

/**
 * On a Spark cluster an executor's working folder holds its application's files. In a shared executor
 * the program's own folder takes that place, for `SparkFiles` and for the commands that a task starts.
 * Those get the program's variables too.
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
    beforeItsCommand(
      BytecodePatch.PipeFolder,
      s"if ($$0.directory() == null) $$0.directory($Self.orNull());"
    )
    beforeItsCommand(BytecodePatch.TransformVariables, s"$Self.addVariables($$0);")
  }

  private def beforeItsCommand(patch: BytecodePatch, statement: String): Unit =
    Interception.change(patch)(_.instrument(new ExprEditor {
      override def edit(call: MethodCall): Unit =
        if (call.getClassName == "java.lang.ProcessBuilder" && call.getMethodName == "start")
          call.replace(s"{ $statement $$_ = $$proceed(); }")
    }))

  /** For the intercepted methods. */
  def addVariables(command: ProcessBuilder): Unit =
    ProgramEnvironment.current.foreach(_.addVariables(command))

  /** For the intercepted methods. */
  def orNull(): File = ProgramEnvironment.current match {
    case Some(program) => program.folder.toFile
    case None => null
  }
}
