package carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;
import picocli.CommandLine.Help.Ansi;

class HelpTest {
  /** Up to whatever the shell would not pass on. */
  private static final Pattern EXAMPLE = Pattern.compile("carpool ((?:'[^']*'|[^\n#>|&)])+)");

  private static final Pattern WORD = Pattern.compile("(?:'[^']*'|\\S)+");

  static Set<String> commands() {
    return Main.commandLine().getSubcommands().keySet();
  }

  @ParameterizedTest
  @MethodSource("commands")
  void explainsItselfAndEveryArgument(String name) {
    CommandLine command = Main.commandLine().getSubcommands().get(name);
    assertThat(command.getCommandSpec().usageMessage().description()).isNotEmpty();
    assertThat(command.getCommandSpec().args())
        .filteredOn(argument -> !argument.hidden())
        .allSatisfy(argument -> assertThat(argument.description()).as("%s", argument).isNotEmpty());
  }

  @ParameterizedTest
  @MethodSource("commands")
  void hasExamplesThatTheCommandLineAccepts(String name) {
    String help = Main.commandLine().getSubcommands().get(name).getUsageMessage(Ansi.OFF);
    assertThat(help).contains("\nExample");
    String footer = help.substring(help.indexOf("\nExample")).replace("\\\n", " ");
    List<String> examples = EXAMPLE.matcher(footer).results().map(line -> line.group(1)).toList();
    assertThat(examples).anyMatch(example -> example.startsWith(name));
    for (String example : examples) {
      assertThatCode(() -> Main.commandLine().parseArgs(words(example)))
          .as("carpool %s", example)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void bashCompletesCommandsAndOptions(@TempDir Path dir) throws IOException {
    Path script = dir.resolve("completion");
    Files.writeString(script, CompletionCommand.script(Main.commandLine()));
    assertThat(complete(script, "carpool dra")).isEqualTo("drain");
    assertThat(complete(script, "carpool logs --fo")).isEqualTo("--follow");
  }

  private static String complete(Path script, String line) throws IOException {
    String tab =
        """
        source "$0"
        COMP_LINE=$1 COMP_WORDS=($1) COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
        _complete_carpool
        echo "${COMPREPLY[*]}"
        """;
    Process bash = new ProcessBuilder("bash", "-c", tab, script.toString(), line).start();
    return bash.inputReader().readLine();
  }

  private static String[] words(String line) {
    return WORD.matcher(line).results().map(w -> w.group().replace("'", "")).toArray(String[]::new);
  }
}
