package carpool.spark.patch

import java.io.ByteArrayInputStream
import java.lang.instrument.{ClassFileTransformer, Instrumentation}
import java.lang.invoke.{MethodHandle, MethodHandles, MethodType}
import java.lang.reflect.{Executable, Method}
import java.security.ProtectionDomain
import java.util.concurrent.CopyOnWriteArrayList

import scala.collection.mutable
import scala.util.Try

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

  /** Present within [[together]]. */
  private var deferred = Option.empty[mutable.Map[Class[_], CtClass => Unit]]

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

  /**
   * The patches that `install` asks for take effect together, when it returns. Each change of classes
   * stops the JVM and visits all that it has loaded, however few it changes.
   */
  def together(install: => Unit): Unit = synchronized {
    val edits = mutable.LinkedHashMap.empty[Class[_], CtClass => Unit]
    deferred = Some(edits)
    try install
    finally deferred = None
    retransformAll(edits.toMap)
  }

  private def retransform(owner: Class[_])(edit: CtClass => Unit): Unit = synchronized {
    deferred.fold(retransformAll(Map(owner -> edit)))(_(owner) = edit)
  }

  private def retransformAll(edits: Map[Class[_], CtClass => Unit]): Unit = {
    // The JVM ignores what a transformer throws.
    val outcomes = mutable.Map.empty[Class[_], Try[Array[Byte]]]
    val pools = mutable.Map.empty[ClassLoader, ClassPool]
    val transformer = new ClassFileTransformer {
      override def transform(
          loader: ClassLoader,
          name: String,
          redefined: Class[_],
          domain: ProtectionDomain,
          bytes: Array[Byte]
      ): Array[Byte] =
        if (redefined == null || !edits.contains(redefined)) null
        else {
          outcomes(redefined) = Try(
            edited(bytes, pools.getOrElseUpdate(loader, poolOf(loader)), edits(redefined))
          )
          outcomes(redefined).getOrElse(null)
        }
    }
    instrumentation.addTransformer(transformer, true)
    try instrumentation.retransformClasses(edits.keys.toSeq: _*)
    finally instrumentation.removeTransformer(transformer)
    for (owner <- edits.keys)
      outcomes.getOrElse(owner, throw new IllegalStateException(s"$owner was not changed")).get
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

  private def poolOf(loader: ClassLoader): ClassPool = {
    val classes = new ClassPool(false)
    classes.appendClassPath(new LoaderClassPath(Option(loader).getOrElse(getClass.getClassLoader)))
    classes
  }

  private def edited(bytes: Array[Byte], classes: ClassPool, edit: CtClass => Unit) = {
    val code = classes.makeClass(new ByteArrayInputStream(bytes))
    edit(code)
    code.toBytecode
  }
}
