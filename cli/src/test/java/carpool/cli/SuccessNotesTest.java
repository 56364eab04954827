package carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.pool.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuccessNotesTest {
  @TempDir Path dir;

  @Test
  void aNoteThatMayHaveArrivedFailsNothingAndIsSentOnceMoreByTheNextCommand() throws IOException {
    new SuccessNotes(dir).send("sunday", () -> {});
    new SuccessNotes(dir)
        .send(
            "monday",
            () -> {
              throw new UnavailableException("no answer", null);
            });

    List<String> sent = new ArrayList<>();
    new SuccessNotes(dir).sendUnsent(sent::add);
    new SuccessNotes(dir).sendUnsent(sent::add);

    assertThat(sent).containsExactly("monday");
  }
}
