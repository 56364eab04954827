package carpool.spark.sort

import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext
import org.apache.spark.sql.execution.CodegenSupport

/**
 * An operator whose loop over rows is a method of its own, which returns after each short stretch.
 *
 * C2 leaves out the branches that it has not seen taken. A loop that also opens its input and meets its
 * end is therefore thrown away after its first partition, and compiled again. Here that is left to the
 * caller, which runs too seldom to be compiled. See journal/fewer-compilations.md.
 */
trait LoopsInStretches extends CodegenSupport {

  /** To be run after each row. */
  protected def stopCheck: String = if (parent.needStopCheck) "if (shouldStop()) return;" else ""

  /**
   * @param hasStretch Java that moves on if the stretch is used up, and is false after the last
   * @param loop consumes the rest of the stretch, unless it has to stop
   */
  protected def inStretches(ctx: CodegenContext, hasStretch: String)(loop: String): String = {
    val name = ctx.freshName("stretch")
    // Other operators' code may use `partitionIndex`, and may end up in a nested class.
    val method = ctx.addNewFunction(
      name,
      s"private void $name(int partitionIndex) throws java.io.IOException {\n$loop\n}"
    )
    s"""while ($limitNotReachedCond $hasStretch) {
       |  $method(partitionIndex);
       |  $stopCheck
       |}""".stripMargin
  }
}

object LoopsInStretches {

  /** A method that is called this often is compiled whole, and not a second time for its running loop. */
  final val MaxRows = 256
}
