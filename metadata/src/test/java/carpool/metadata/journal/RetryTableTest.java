package carpool.metadata.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryTableTest {
  @Test
  void theGuideHasTheSameTable() {
    String rows =
        Stream.of(RetryTable.values())
            .map(RetryTableTest::asMarkdown)
            .collect(Collectors.joining("\n", "---|\n", "\n\n"));

    assertThat(Path.of("../docs/retries.md")).content().contains(rows);
  }

  private static String asMarkdown(RetryTable row) {
    return Stream.of(row.unasked, row.ifSafe, row.ifRedo, row.ifDone)
        .map(action -> action.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(" | ", "| " + row.description + " | ", " |"));
  }
}
