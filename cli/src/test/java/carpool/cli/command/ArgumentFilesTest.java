package carpool.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArgumentFilesTest {
  @TempDir Path dir;

  @Test
  void aFileStandsForItsWordsButNotAmongAProgramsArguments() throws IOException {
    String file = file("# it's a comment\n--env A=b#c\\ --env B='x y' # another\n");
    assertThat(ArgumentFiles.expand(List.of("run", file, "@@a", "--", file)))
        .containsExactly("run", "--env", "A=b#c\\", "--env", "B=x y", "@a", "--", file);
  }

  @Test
  void anyWordsPassThroughAFileUnchanged() throws IOException {
    List<String> words = List.of("", "it's \"so\"", "a\nb\r", "#", "@x", "\\", "å", "--", "@@");
    assertThat(ArgumentFiles.expand(List.of(file(ArgumentFiles.quote(words))))).isEqualTo(words);
  }

  @Test
  void mistakesAreNamed() throws IOException {
    String file = file("a 'b");
    assertThatThrownBy(() -> ArgumentFiles.expand(List.of(file))).hasMessageContaining("quote");
    assertThatThrownBy(() -> ArgumentFiles.expand(List.of(file + "x")))
        .hasMessageContaining("cannot read");
  }

  private String file(String text) throws IOException {
    return "@" + Files.writeString(dir.resolve("arguments"), text);
  }
}
