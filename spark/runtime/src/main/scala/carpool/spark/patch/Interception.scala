package carpool.spark.patch

import java.io.ByteArrayInputStream
import java.lang.instrument.{ClassFileTransformer, Instrumentation}
import java.lang.invoke.{MethodHandle, MethodHandles, MethodType}
import java.lang.reflect.{Executable, Method}
import java.security.ProtectionDomain
import java.util.concurrent.CopyOnWriteArrayList

import scala.util.{Failure, Try}

import javassist.{ClassPool, CtBehavior, CtClass, LoaderClassPath}

/**
 * A Java agent that lets us see calls for which Hadoop and Spark have no hook. It changes methods
 * in the memory of the processes that run a program's code: its own, executors and the reference.
 * It works on classes that are already loaded, since an agent that looked at each new class would
 * slow every program's start. [[BytecodePatch]] lists all that it changes.
 */
object Interception {

  /** One call of an intercepted method. */
  final class Call(val method: Method, val receiver: AnyRef, val arguments: Seq[AnyRef])(
      original: MethodHandle
  ) {

    /** Runs the method's own code. */
    def proceed(changed: Seq[AnyRef] = arguments): AnyRef = {
      isProceeding.set(true)
      try original.invokeWithArguments((receiver +: changed): _*)
      finally isProceeding.set(false)
    }
  }

  private val Self = getClass.getName.stripSuffix("$")
  private val handlers = new CopyOnWriteArrayList[(AnyRef, Array[AnyRef]) => AnyRef]
  private val isProceeding = ThreadLocal.withInitial[Boolean](() => false)
  @volatile private var instrumentation: Instrumentation = _

  /** The JVM calls this before `main`. */
  def premain(options: String, jvm: Instrumentation): Unit = instrumentation = jvm

  /**
   * From now on `handler` runs in place of each of the patch's methods. A class can be changed only
   * once, so `editConstructor` changes the patch's constructors in the same step.
   */
  def around(patch: BytecodePatch, editConstructor: CtBehavior => Unit = _ => ())(
      handler: Call => AnyRef
  ): Unit = {
    val lookup = MethodHandles.privateLookupIn(patch.owner, MethodHandles.lookup)
    changeEach(patch) {
      case (method: Method, code) =>
        lazy val original = lookup.unreflectSpecial(method, patch.owner).asFixedArity
        val id = register((self, all) => handler(new Call(method, self, all.toSeq)(original)))
        code.insertBefore(s"if ($Self.isNewCall()) return ($$r) $Self.handle($id, $$0, $$args);")
      case (_, constructor) => editConstructor(constructor)
    }
  }

  /** Edits the code of each of the patch's methods and constructors. */
  def change(patch: BytecodePatch)(edit: CtBehavior => Unit): Unit =
    retransform(patch.owner)(code => requireSome(patch, patch.codeIn(code)).foreach(edit))

  private def changeEach(patch: BytecodePatch)(edit: (Executable, CtBehavior) => Unit): Unit = {
    val members = requireSome(patch, patch.members)
    retransform(patch.owner)(code => members.foreach(member => edit(member, codeOf(member, code))))
  }

  private def requireSome[T](patch: BytecodePatch, members: Seq[T]): Seq[T] = {
    require(
      members.nonEmpty,
      s"this version of ${patch.className} lacks a method that Carpool patches"
    )
    members
  }

  private[patch] def codeOf(member: Executable, owner: CtClass): CtBehavior = {
    def returning(result: Class[_]) =
      MethodType.methodType(result, member.getParameterTypes).toMethodDescriptorString
    member match {
      case method: Method => owner.getMethod(method.getName, returning(method.getReturnType))
      case _ => owner.getConstructor(returning(Void.TYPE))
    }
  }

  private def retransform(owner: Class[_])(edit: CtClass => Unit): Unit = synchronized {
    // The JVM ignores what a transformer throws.
    var outcome: Try[Array[Byte]] = Failure(new IllegalStateException(s"$owner was not changed"))
    val transformer = new ClassFileTransformer {
      override def transform(
          loader: ClassLoader,
          name: String,
          redefined: Class[_],
          domain: ProtectionDomain,
          bytes: Array[Byte]
      ): Array[Byte] = {
        if (redefined eq owner) outcome = Try(edited(bytes, loader, edit))
        if (redefined eq owner) outcome.getOrElse(null) else null
      }
    }
    instrumentation.addTransformer(transformer, true)
    try instrumentation.retransformClasses(owner)
    finally instrumentation.removeTransformer(transformer)
    outcome.get
  }

  def loadedClasses: Seq[Class[_]] = instrumentation.getAllLoadedClasses.toSeq

  /** For intercepted methods. False if the method was called by [[Call.proceed]]. */
  def isNewCall(): Boolean =
    try !isProceeding.get
    finally isProceeding.set(false)

  /** For intercepted methods. */
  def handle(id: Int, receiver: AnyRef, arguments: Array[AnyRef]): AnyRef =
    handlers.get(id)(receiver, arguments)

  private def register(handler: (AnyRef, Array[AnyRef]) => AnyRef): Int = {
    handlers.add(handler)
    handlers.size - 1
  }

  private def edited(bytes: Array[Byte], loader: ClassLoader, edit: CtClass => Unit) = {
    val classes = new ClassPool(false)
    classes.appendClassPath(new LoaderClassPath(Option(loader).getOrElse(getClass.getClassLoader)))
    val code = classes.makeClass(new ByteArrayInputStream(bytes))
    edit(code)
    code.toBytecode
  }
}
