package carpool.spark.program.compat

import java.lang.reflect.Field

import scala.util.Try

import javassist.bytecode.{CodeIterator, ConstPool, Opcode}
import javassist.{ClassPool, LoaderClassPath}

/** Recognises `if (format == null) format = ...` in the code of a class. */
private object FirstUse {

  /** Whether a method of the field's class tests it for null, and later sets it. */
  def makes(field: Field): Boolean = !field.getType.isPrimitive && Try {
    val classes = new ClassPool(false)
    classes.appendClassPath(new LoaderClassPath(field.getDeclaringClass.getClassLoader))
    classes.get(field.getDeclaringClass.getName).getDeclaredMethods.exists { method =>
      Option(method.getMethodInfo.getCodeAttribute).exists { code =>
        testsThenSets(field.getName, steps(code.iterator, code.getConstPool))
      }
    }
  }.getOrElse(false)

  private sealed trait Step
  private final case class Read(field: String) extends Step
  private final case class Write(field: String) extends Step
  private case object NullTest extends Step
  private case object Other extends Step

  private def testsThenSets(field: String, all: Vector[Step]): Boolean = {
    val test = all.indexOfSlice(Seq(Read(field), NullTest))
    test >= 0 && all.indexOf(Write(field), test) >= 0
  }

  /** It leaves out moves to and from local variables. Scala reaches a field through two methods. */
  private def steps(code: CodeIterator, names: ConstPool): Vector[Step] =
    Iterator.continually(code).takeWhile(_.hasNext).map(_.next()).toVector.flatMap { at =>
      def index = code.u16bitAt(at + 1)
      code.byteAt(at) match {
        case Opcode.GETFIELD => Some(Read(names.getFieldrefName(index)))
        case Opcode.PUTFIELD => Some(Write(names.getFieldrefName(index)))
        case Opcode.IFNULL | Opcode.IFNONNULL => Some(NullTest)
        case Opcode.INVOKEVIRTUAL | Opcode.INVOKESPECIAL =>
          val name = names.getMethodrefName(index)
          Some(if (name.endsWith("_$eq")) Write(name.stripSuffix("_$eq")) else Read(name))
        case move if isMove(move) => None
        case _ => Some(Other)
      }
    }

  private def isMove(code: Int) = code == Opcode.ALOAD || code == Opcode.ASTORE ||
    (Opcode.ALOAD_1 to Opcode.ALOAD_3).contains(code) ||
    (Opcode.ASTORE_1 to Opcode.ASTORE_3).contains(code)
}
