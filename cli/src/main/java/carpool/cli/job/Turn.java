package carpool.cli.job;

import carpool.cli.text.Progress;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.Journal;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Collectors;

/** The wait of a night that would replace jobs which an earlier night still has a use for. */
public record Turn(Journal journal, Progress progress) {
  private static final long LOOK_MILLIS = 1000;

  /** Long enough for the next command of {@code run && get a && get b} to start. */
  private static final Duration LULL = Duration.ofSeconds(10);

  /** Returns when no night has been in the way for a while. */
  public void await(Night night) throws InterruptedException {
    Night announced = null;
    for (long quietMillis = 0; quietMillis < LULL.toMillis(); quietMillis += LOOK_MILLIS) {
      Optional<Night> earlier = journal.inTheWayOf(night);
      if (earlier.isPresent()) {
        quietMillis = 0;
        if (!earlier.get().equals(announced)) {
          announced = earlier.get();
          progress.print(reason(night, announced));
        }
        progress.update("waiting for night " + announced.id());
      }
      Thread.sleep(LOOK_MILLIS);
    }
  }

  private static String reason(Night night, Night earlier) {
    String clashes = night.clashesWith(earlier).stream().limit(3).collect(Collectors.joining(", "));
    return "Waiting for night %s%s, which %s. With --replace, this one takes its place."
        .formatted(
            earlier.id(),
            earlier.name().isEmpty() ? "" : " (" + earlier.name() + ")",
            clashes.isEmpty()
                ? "still needs its own run of one of these jobs"
                : "has a different " + clashes);
  }
}
