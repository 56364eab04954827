package org.apache.spark.carpool

import java.io.ByteArrayInputStream
import java.lang.invoke.MethodHandles

import javassist.{ClassPool, CtBehavior, CtField}

import carpool.spark.patch.{BytecodePatch, Interception}

/**
 * The JDK's classes cannot name ours, so this adds a class to the JDK whose static fields hold our
 * objects. Patched methods call them through the interfaces of `java.util.function`.
 */
private final class JdkBridge(name: String, objects: Seq[(String, AnyRef)]) {
  private val className = s"java.lang.Carpool$name"

  private val classFile = {
    val code = new ClassPool(true).makeClass(className)
    for ((field, _) <- objects) code.addField(CtField.make(s"public static Object $field;", code))
    code.toBytecode
  }

  private val holder =
    MethodHandles.privateLookupIn(classOf[System], MethodHandles.lookup).defineClass(classFile)
  for ((field, value) <- objects) holder.getField(field).set(null, value)

  /** Source code for one of the objects, as that interface. */
  def as(interface: String, field: String): String =
    s"((java.util.function.$interface) $className.$field)"

  def change(patch: BytecodePatch)(edit: CtBehavior => Unit): Unit =
    Interception.change(patch) { method =>
      method.getDeclaringClass.getClassPool.makeClassIfNew(new ByteArrayInputStream(classFile))
      edit(method)
    }
}
