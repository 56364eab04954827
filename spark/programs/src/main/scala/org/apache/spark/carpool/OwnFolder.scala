package org.apache.spark.carpool

import java.io.File
import java.nio.file.Path
import java.util.function.UnaryOperator

import javassist.expr.{ExprEditor, FieldAccess, MethodCall}

import carpool.spark.patch.{BytecodePatch, Interception}

/**
 * On a Spark cluster an executor's working folder holds its application's files. In a shared executor
 * the program's own folder takes that place: for `SparkFiles`, for the commands that a task starts,
 * and for any relative path that it gives to the JDK.
 */
object OwnFolder {
  private val Self = getClass.getName.stripSuffix("$")

  /** The methods of `java.io.FileSystem` that take a file, but look only at its name. */
  private val AboutNames = Set("compare", "hashCode", "isAbsolute", "isInvalid")

  /** For a process that runs tasks. The JVM must have the agent of [[Interception]]. */
  def install(): Unit = {
    Interception.change(BytecodePatch.TaskFiles) { method =>
      val file = if (method.getName == "get") "new java.io.File(own, $1)" else "own"
      method.insertBefore(
        s"{ java.io.File own = $Self.orNull(); if (own != null) return $file.getAbsolutePath(); }"
      )
    }
    // Loading a class opens files, so the resolver must have none left to load.
    Seq("a", new File("a"), Path.of("a")).foreach(Resolver.apply)
    val bridge = new JdkBridge("Folder", Seq("resolver" -> Resolver))
    val resolve = s"${bridge.as("Function", "resolver")}.apply"

    for (patch <- BytecodePatch.FileStreams)
      bridge.change(patch)(_.insertBefore(s"$$1 = (String) $resolve($$1);"))
    bridge.change(BytecodePatch.RelativeFiles)(_.instrument(new FileSystemCalls(resolve)))
    bridge.change(BytecodePatch.RelativePaths) { method =>
      val again = s"((${BytecodePatch.RelativePaths.className}) own).${method.getName}($$$$)"
      method.insertBefore(s"{ Object own = $resolve($$0); if (own != $$0) return $again; }")
    }
    bridge.change(BytecodePatch.CommandFolder)(_.instrument(new ExprEditor {
      override def edit(use: FieldAccess): Unit =
        if (use.isReader && use.getFieldName == "directory")
          use.replace(s"$$_ = ($$r) $resolve($$proceed());")
    }))
    Interception.change(BytecodePatch.ScalaPipelines)(
      _.insertBefore(s"$$2 = $Self.inherited($$2);")
    )
  }

  /** For the intercepted constructor: `body` will work for this thread's program on any thread. */
  def inherited(body: () => Unit): () => Unit = {
    val program = ProgramEnvironment.current
    () => ProgramEnvironment.choosing(program)(body())
  }

  private final class FileSystemCalls(resolve: String) extends ExprEditor {
    override def edit(call: MethodCall): Unit =
      if (call.getClassName == "java.io.FileSystem" && !AboutNames(call.getMethodName)) {
        val steps = call.getMethod.getParameterTypes.toSeq.zip(LazyList.from(1)).collect {
          case (kind, n) if kind.getName == "java.io.File" =>
            // An empty name has an absolute path, but names no file.
            val guard =
              if (call.getMethodName == "resolve") "" else s"if (!$$$n.getPath().isEmpty())"
            s"$guard $$$n = (java.io.File) $resolve($$$n);"
          case _ if call.getMethodName == "createFileExclusively" =>
            s"$$1 = (String) $resolve($$1);"
        }
        if (steps.nonEmpty) call.replace(s"{ ${steps.mkString} $$_ = $$proceed($$$$); }")
      }
  }

  /** Takes a name, a `File` or a `Path`, and returns the same kind. Null means the folder itself. */
  private object Resolver extends UnaryOperator[AnyRef] {
    override def apply(path: AnyRef): AnyRef = {
      val folder = if (isAbsolute(path)) null else orNull()
      path match {
        case _ if folder == null => path
        case name: String => new File(folder, name).getPath
        case file: File => new File(folder, file.getPath)
        case relative: Path => folder.toPath.resolve(relative)
        case _ => folder
      }
    }

    private def isAbsolute(path: AnyRef): Boolean = path match {
      case name: String => name.startsWith("/")
      case file: File => file.isAbsolute
      case other: Path => other.isAbsolute
      case _ => false
    }
  }

  /** For the intercepted methods. */
  def orNull(): File = ProgramEnvironment.current match {
    case Some(program) => program.folder.toFile
    case None => null
  }
}
