package carpool.cli.submit;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.journal.Consoles.Console;
import carpool.metadata.journal.Consoles.Tail;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class ConsoleRelayTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();
  private final ConsoleRelay relay = new ConsoleRelay(new PrintStream(out), new PrintStream(err));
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

  private String print(String text) {
    printed = printed.plus(text.getBytes());
    relay.show(new Console("night", "try", printed, Tail.EMPTY, 0));
    return text;
  }
}
