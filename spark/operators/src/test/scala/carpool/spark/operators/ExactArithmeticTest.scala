package carpool.spark.operators

import scala.util.Try

import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.GenerateMutableProjection
import org.apache.spark.sql.catalyst.trees.{CurrentOrigin, Origin}
import org.apache.spark.sql.types.{DataType, DoubleType, IntegerType, LongType, ShortType}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class ExactArithmeticTest {
  private val valuesByType = Map[DataType, Seq[Any]](
    IntegerType -> Seq[Any](null, Int.MinValue, -46341, -1, 0, 1, 46341, Int.MaxValue),
    LongType -> Seq[Any](null, Long.MinValue, -3037000500L, -1L, 0L, 1L, 3037000500L, Long.MaxValue)
  )

  private def operations(dataType: DataType, mode: EvalMode.Value): Seq[Expression] = {
    val (a, b) = (BoundReference(0, dataType, true), BoundReference(1, dataType, true))
    val origin = Origin(Some(1), Some(7), Some(7), Some(11), Some("SELECT a ? b"))
    val context = NumericEvalContext(mode, true)
    CurrentOrigin.withOrigin(origin) {
      Seq(Add(a, b, context), Subtract(a, b, context), Multiply(a, b, context))
    }
  }

  @Test def givesSparksValuesAndItsErrorsWithTheirPlaceInTheQuery(): Unit =
    for ((dataType, values) <- valuesByType; stock <- operations(dataType, EvalMode.ANSI)) {
      val replaced =
        SerializationUtils.roundtrip(CheaperExpressions.in(stock).asInstanceOf[ExactArithmetic])
      val rows = values.flatMap(a => values.map(InternalRow(a, _)))
      def outcomes(of: Expression) = {
        val compiled = GenerateMutableProjection.generate(Seq(of))
        rows
          .flatMap(row => Seq(Try(of.eval(row)), Try(compiled(row).get(0, dataType))))
          .mkString("\n")
      }
      assertThat(outcomes(replaced)).isEqualTo(outcomes(stock))
      assertThat(outcomes(replaced)).contains("ARITHMETIC_OVERFLOW", "SELECT a ? b")
    }

  @Test def leavesOtherTypesAndModesToSpark(): Unit = {
    val others = Seq(ShortType, DoubleType).flatMap(operations(_, EvalMode.ANSI)) ++
      Seq(EvalMode.LEGACY, EvalMode.TRY).flatMap(operations(LongType, _))
    assertThat(others.map(CheaperExpressions.in) == others).isTrue
  }
}
