package carpool.spark.patch

import java.lang.reflect.{Method, Modifier}

import org.apache.hadoop.fs.Path

/** The methods of Hadoop's file systems that change what is stored. */
object WritingMethods {

  /** The names of the methods that write, and what the log calls each. */
  val Operations = Map(
    "create" -> "create file",
    "createNonRecursive" -> "create file",
    "primitiveCreate" -> "create file",
    "copyFromLocalFile" -> "copy files to",
    "createSymlink" -> "create link",
    "append" -> "append to file",
    "concat" -> "append to file",
    "truncate" -> "truncate file",
    "rename" -> "rename",
    "delete" -> "delete"
  )

  def contains(method: Method): Boolean = {
    val hasNoBody =
      Modifier.isAbstract(method.getModifiers) || Modifier.isNative(method.getModifiers)
    Operations.contains(method.getName) && method.getParameterTypes.contains(classOf[Path]) &&
    !hasNoBody && !method.isBridge
  }
}
