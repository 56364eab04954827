package carpool.spark.programs

import java.io.ByteArrayInputStream
import java.lang.instrument.{ClassFileTransformer, Instrumentation}
import java.lang.invoke.{MethodHandle, MethodHandles, MethodType}
import java.lang.reflect.Method
import java.security.ProtectionDomain
import java.util.concurrent.CopyOnWriteArrayList

import scala.util.{Failure, Try}

import javassist.{ClassPool, CtClass, LoaderClassPath}

/**
 * A Java agent that lets us see calls for which Hadoop and Spark have no hook. It changes methods
 * in the memory of the processes that run a program's code: its own, executors and the reference.
 * It works on classes that are already loaded, since an agent that looked at each new class would
 * slow every program's start.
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
   * From now on `handler` runs in place of each of these instance methods of `owner`. A class can
   * be changed only once, so `more` may make other changes in the same step.
   */
  def around(owner: Class[_], methods: Seq[Method], more: CtClass => Unit = _ => ())(
      handler: Call => AnyRef
  ): Unit = change(owner) { code =>
    val lookup = MethodHandles.privateLookupIn(owner, MethodHandles.lookup)
    methods.foreach { method =>
      lazy val original = lookup.unreflectSpecial(method, owner).asFixedArity
      val id = register((self, all) => handler(new Call(method, self, all.toSeq)(original)))
      val signature = MethodType.methodType(method.getReturnType, method.getParameterTypes)
      code
        .getMethod(method.getName, signature.toMethodDescriptorString)
        .insertBefore(s"if ($Self.isNewCall()) return ($$r) $Self.handle($id, $$0, $$args);")
    }
    more(code)
  }

  /** Edits the code of a class. */
  def change(owner: Class[_])(edit: CtClass => Unit): Unit = synchronized {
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
