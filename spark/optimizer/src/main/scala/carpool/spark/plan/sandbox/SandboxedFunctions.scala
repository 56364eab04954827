package carpool.spark.plan.sandbox

import java.util.Locale

import scala.util.Try

import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.{FunctionRegistry, FunctionRegistryBase}
import org.apache.spark.sql.catalyst.expressions.{Expression, FromAvro, SchemaOfAvro}
import org.apache.spark.sql.catalyst.util.{HadoopCompressionCodec, MapData, ResolveDefaultColumns}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructType, UserDefinedType}

/**
 * The built-in functions that can reach files, the network, a process's settings or code, and what
 * [[SqlSandbox]] does about each. `SqlSandboxTest` lists all the others, which cannot.
 */
private[spark] object SandboxedFunctions {
  import SqlSandbox.refusal

  private val Refused =
    Seq("reflect", "java_method", "try_reflect").map(_ -> "calls any Java method") ++
      Seq("from_protobuf", "to_protobuf").map(_ -> "reads a file by its path")

  private val RefusedTables = Seq("python_worker_logs" -> "reads the logs of programs")

  private val XPaths = "xpath" +:
    Seq("boolean", "double", "float", "int", "long", "number", "short", "string").map("xpath_" + _)

  private val WithOptions = for {
    prefix <- Seq("from_", "to_", "schema_of_")
    format <- Seq("avro", "csv", "json", "xml")
  } yield prefix + format

  val Names: Seq[String] = (Refused ++ RefusedTables).map(_._1) ++ XPaths ++ WithOptions

  private val PathOptions = Seq("rowValidationXSDPath", "avroSchemaUrl")

  /** Spark loads the class that such an option names, unless it is a codec's short name. */
  private val CodecOptions = Seq("compression", "codec")

  def restrict(session: SparkSession): Unit = {
    restrict(session.sessionState.functionRegistry)
    refuse(session.sessionState.tableFunctionRegistry, RefusedTables)
  }

  /**
   * For a process that reads files but runs no job. A Parquet or ORC file's schema may give a column's
   * default as SQL, which Spark evaluates with the process's own functions.
   */
  def restrictProcess(): Unit = restrict(FunctionRegistry.builtin)

  /**
   * For a process that runs one job at a time. Spark evaluates the default in a `CREATE TABLE`
   * with the process's functions, and not with the session's.
   */
  def whileProcessIsRestricted[T](body: => T): T = {
    val functions = FunctionRegistry.builtin
    val stock = Names.flatMap { name =>
      functions.lookupFunctionBuilder(FunctionIdentifier(name)).map(name -> _)
    }
    restrictProcess()
    try body
    finally for ((name, builder) <- stock) replace(functions, name)(_ => builder)
  }

  /** Whether its options may name a file or a class, such as one that a script has shipped. */
  def mayNeedFiles(function: Expression): Boolean = Try(checked(function)).isFailure

  private def restrict(functions: FunctionRegistry): Unit = {
    refuse(functions, Refused)
    for (name <- XPaths) replace(functions, name) { stock => arguments =>
      stock(arguments.zipWithIndex.map { case (argument, at) => XPathGuard(argument, at == 1) })
    }
    for (name <- WithOptions) replace(functions, name)(_.andThen(checked))
  }

  private def refuse[T](functions: FunctionRegistryBase[T], effects: Seq[(String, String)]): Unit =
    for ((name, effect) <- effects)
      replace(functions, name)(_ => _ => throw refusal(s"$name $effect"))

  private def replace[T](functions: FunctionRegistryBase[T], name: String)(
      change: (Seq[Expression] => T) => Seq[Expression] => T
  ): Unit = {
    val id = FunctionIdentifier(name)
    val stock = functions.lookupFunctionBuilder(id).get
    functions.registerFunction(id, functions.lookupFunction(id).get, change(stock))
  }

  private def checked(function: Expression): Expression = {
    function match {
      case avro: FromAvro => checkOptions(avro.options)
      case avro: SchemaOfAvro => checkOptions(avro.options)
      case _ =>
    }
    function.productIterator.foreach {
      case options: Map[_, _] => options.foreach { case (key, value) => check(s"$key", s"$value") }
      case schema: DataType if hasDefaults(schema) =>
        throw refusal("a default value in a schema's metadata is SQL that runs unchecked")
      case _ =>
    }
    function
  }

  /** Spark refuses options that are not constant. */
  private def checkOptions(options: Expression): Unit = options.dataType match {
    case MapType(keys, values, _) if options.foldable =>
      Option(options.eval().asInstanceOf[MapData])
        .foreach(_.foreach(keys, values, (key, value) => check(s"$key", s"$value")))
    case _ =>
  }

  /** Spark looks an option up by its name in lower case. */
  private def check(option: String, value: String): Unit = {
    def lower(text: String) = text.toLowerCase(Locale.ROOT)
    def isCodec = HadoopCompressionCodec.values.exists(_.lowerCaseName == lower(value))
    if (PathOptions.map(lower).contains(lower(option)))
      throw refusal(s"the option $option reads a file by its path")
    if (CodecOptions.contains(lower(option)) && !isCodec)
      throw refusal(s"the option $option loads the class that it names")
  }

  private def hasDefaults(schema: DataType): Boolean = schema match {
    case StructType(fields) =>
      fields.exists { field =>
        field.metadata.contains(ResolveDefaultColumns.EXISTS_DEFAULT_COLUMN_METADATA_KEY) ||
        hasDefaults(field.dataType)
      }
    case ArrayType(element, _) => hasDefaults(element)
    case MapType(keys, values, _) => hasDefaults(keys) || hasDefaults(values)
    case custom: UserDefinedType[_] => hasDefaults(custom.sqlType)
    case _ => false
  }
}
