package carpool.cli.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.journal.Consoles.Console;
import carpool.metadata.journal.Consoles.Tail;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsoleRelayTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();
  private ConsoleRelay relay = new ConsoleRelay(new PrintStream(out), new PrintStream(err), false);
  private String tryId = "try";
  private Tail printed = Tail.EMPTY;

  @Test
  void eachByteIsShownOnceHoweverFarTheTailMoves() {
    var all = new StringBuilder();
    for (char c = 'a'; c < 'k'; c++) {
      all.append(print(String.valueOf(c).repeat(10_000)));
      print("");
    }
    assertThat(out).hasToString(all.toString());
  }

  @Test
  void outputAfterAGapWaitsForTheEndAndAFailureSaysWhatIsMissing() {
    print("first ");
    print("x".repeat(100_000));
    print(" last");
    assertThat(out).hasToString("first ");

    relay.showEnd("failed");

    assertThat(out.toString()).endsWith("x last");
    assertThat(err.toString()).contains((100_011 - out.size()) + " bytes are left out");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void aLaterTryShowsOnlyWhatTheFirstHasNot(int repeats) throws IOException {
    String whole = "row 1\n" + "row 2\n".repeat(repeats);
    print("row 1\n");
    startAgain();
    print("row");
    print(whole.substring(3));

    relay.showRest(new ByteArrayInputStream(whole.getBytes()), "job");

    assertThat(out).hasToString(whole);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "row", "row 9\nrow 2\n"})
  void aLaterTryThatPrintsSomethingElseFailsTheCommand(String whole) {
    print("row 1\n");
    startAgain();
    print(whole);

    assertThatThrownBy(() -> relay.showRest(new ByteArrayInputStream(whole.getBytes()), "job"))
        .hasMessageContaining("printed something else");
    assertThat(out).hasToString("row 1\n");
  }

  @Test
  void aJobThatMayStartAgainShowsOnlyItsLastTrysOutput() throws IOException {
    relay = new ConsoleRelay(new PrintStream(out), new PrintStream(err), true);
    print("began at 1\n");
    startAgain();
    String whole = print("began at 2\n");

    relay.showRest(new ByteArrayInputStream(whole.getBytes()), "job");

    assertThat(out).hasToString(whole);
  }

  private void startAgain() {
    tryId += "+";
    printed = Tail.EMPTY;
  }

  private String print(String text) {
    printed = printed.plus(text.getBytes());
    relay.show(new Console("night", tryId, printed, Tail.EMPTY, 0));
    return text;
  }
}
