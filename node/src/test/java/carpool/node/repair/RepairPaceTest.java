package carpool.node.repair;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.Repair;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairPaceTest {
  private static final long MB = 1_000_000;

  /** Repairs that can wait get 1 MB a second of this. */
  private static final double LINK_BYTES_PER_SECOND = 25 * MB;

  private final RepairPace pace = new RepairPace();
  private final List<Repair.Need> due = new ArrayList<>();

  @Test
  void theSmallestGoFirst() {
    add("large", 2);
    add("small", 1);

    assertThat(passAt(0)).containsExactly("small", "large");
    assertThat(pace.hasBacklog()).isFalse();
  }

  @Test
  void repairsThatCanWaitKeepToTheirPartOfTheLink() {
    IntStream.range(0, 100).forEach(i -> add("part" + i, 30));

    IntStream.rangeClosed(0, 60).forEach(pass -> passAt(10 * pass));

    assertThat(30 * (100 - due.size())).isBetween(600, 650);
  }

  @Test
  void noneWaitsForOverHalfAnHour() {
    add("first", 10_000);
    add("second", 20_000);
    assertThat(passAt(0)).containsExactly("first");

    assertThat(passAt(1_800)).isEmpty();
    assertThat(passAt(1_801)).containsExactly("second");
  }

  private void add(String name, long megabytes) {
    StoredFile file = new StoredFile(name, new Digest(0, 0), megabytes * MB, 1, List.of(0, 1));
    due.add(new Repair.Need(file, 2, List.of()));
  }

  private List<String> passAt(long seconds) {
    List<Repair.Need> chosen = pace.choose(due, LINK_BYTES_PER_SECOND, SECONDS.toNanos(seconds));
    chosen.forEach(due::remove);
    return chosen.stream().map(need -> need.file().name()).toList();
  }
}
