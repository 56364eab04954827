package org.apache.spark.carpool.codegen

import java.nio.charset.StandardCharsets.UTF_8

import carpool.link.Digest
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.util.Utils
import org.codehaus.commons.compiler.util.reflect.ByteArrayClassLoader

/**
 * A generated class as the driver has compiled it. Spark would send its source, for every executor to
 * compile again. See journal/fewer-compilations.md.
 *
 * @param id the digest of its source
 * @param classes by name, with the nested ones
 */
final class Bytecode private (
    id: String,
    classes: java.util.HashMap[String, Array[Byte]],
    val sizes: ByteCodeStats
) extends Serializable {

  def load(): GeneratedClass = {
    val parent = Utils.getContextOrSparkClassLoader
    CodegenCache.getOrAdd(parent, id, sizes) {
      val loaded = new ByteArrayClassLoader(classes, parent).loadClass(Bytecode.ClassName)
      loaded.asSubclass(classOf[GeneratedClass]).getConstructor().newInstance()
    }
  }
}

object Bytecode {
  private val ClassName = "org.apache.spark.sql.catalyst.expressions.GeneratedClass"

  def compile(source: CodeAndComment): Bytecode = {
    val (compiled, sizes) = CodeGenerator.compile(source)
    val classes = FieldUtils
      .readField(compiled.getClass.getClassLoader, "classes", true)
      .asInstanceOf[java.util.Map[String, Array[Byte]]]
    new Bytecode(Digest.of(source.body.getBytes(UTF_8)).hex, new java.util.HashMap(classes), sizes)
  }
}
