package carpool.spark.columnar.text

import java.lang.reflect.Modifier

import org.apache.spark.unsafe.types.UTF8String
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class StringViewsTest {
  @Test def everyFieldIsAsSparksConstructorLeavesIt(): Unit = {
    val bytes = "a dóor".getBytes("UTF-8")
    val (ours, sparks) = (StringViews.of(bytes, 2, 5), UTF8String.fromBytes(bytes, 2, 5))
    val fields =
      classOf[UTF8String].getDeclaredFields.filterNot(f => Modifier.isStatic(f.getModifiers))
    assertThat(fields.length).isEqualTo(7)
    for (field <- fields) {
      field.setAccessible(true)
      assert(field.get(ours) == field.get(sparks), field.getName)
    }
    assertThat(ours.toString).isEqualTo("dóor")
  }
}
