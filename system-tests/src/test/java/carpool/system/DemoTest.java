package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.TestPool;
import org.junit.jupiter.api.Test;

/** The README's first command. */
class DemoTest {
  @Test
  void comparesCodedWithUncodedAndChecksBoth() {
    try (var shell = new TestPool("demo")) {
      String shown = shell.carpool("demo", "--rows", 200_000).succeeds().out();

      assertThat(shown).contains("UNCODED", "shuffled", "time", "byte-identical");
    }
  }
}
