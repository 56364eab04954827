package carpool.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Calls;
import carpool.link.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LinkLogTest {
  private final LinkLog log = new LinkLog();

  @Test
  void aBurstAfterALongRestIsNotSpreadOverTheRest() {
    for (int second = 0; second <= 100_000; second++) {
      log.add(second * 1000L, LinkUse.NONE);
    }
    log.add(100_001_000, new LinkUse(800, 80, 8));

    assertThat(log.at(100_000_000)).isEqualTo(LinkUse.NONE);
    assertThat(log.at(100_000_250)).isEqualTo(new LinkUse(200, 20, 2));
    assertThat(log.encode()).hasSizeLessThan(30);
  }

  @Test
  void aLongHistoryStaysSmallAndLosesNoBytes() {
    sendSteadily(50_000);

    LinkLog restored = LinkLog.decode(log.encode());

    assertThat(log.encode()).hasSizeLessThan(LinkLog.MAX_SAMPLES * 16);
    assertThat(restored.at(12_345_000).frames()).isEqualTo(12_345_000);
    assertThat(restored.latest().frames()).isEqualTo(50_000_000);
  }

  @Test
  void aNodeIsAskedOnlyForWhatIsNew() {
    sendSteadily(1_000);
    Vitals vitals = new Vitals(1, 2, 3, log.latest());
    List<Integer> answerBytes = new ArrayList<>();
    Calls node =
        (id, request, meter) -> {
          byte[] answer = vitals.answer(request, log);
          answerBytes.add(answer.length);
          return CompletableFuture.completedFuture(answer);
        };
    LinkLog copy = new LinkLog();

    Vitals.ask(node, 0, Ticks.between(0, 510_000), copy).join();
    Vitals told = Vitals.ask(node, 0, Ticks.between(0, 516_000), copy).join();

    assertThat(told).isEqualTo(vitals);
    assertThat(copy.at(516_000)).isEqualTo(log.at(516_000));
    assertThat(answerBytes.get(1)).isLessThan(25);
  }

  @Property
  void anyBytesAreReadOrRefused(@ForAll byte[] bytes) {
    try {
      new Vitals(0, 0, 0, LinkUse.NONE).answer(bytes, LinkLog.decode(bytes));
    } catch (MalformedException declared) {
      // Nothing else may be thrown.
    }
  }

  private void sendSteadily(int seconds) {
    for (long millis = 0; millis <= seconds * 1000L; millis += 1000) {
      log.add(millis, new LinkUse(millis, 0, 0));
    }
  }
}
