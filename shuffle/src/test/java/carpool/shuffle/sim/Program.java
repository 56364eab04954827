package carpool.shuffle.sim;

import carpool.shuffle.health.Loop;
import java.util.ArrayList;
import java.util.List;

/** One life of a process. What it has scheduled waits while it is paused, and dies with it. */
final class Program implements Loop {
  final int node;

  private final Events events;
  private final List<Runnable> overdue = new ArrayList<>();
  private boolean alive = true;
  private int pauses;
  private long pausedAtMillis = Long.MIN_VALUE;
  private long resumedAtMillis = Long.MIN_VALUE;

  Program(Events events, int node) {
    this.events = events;
    this.node = node;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public void schedule(long delayMillis, Runnable action) {
    events.after(
        delayMillis,
        () -> {
          if (isRunning()) {
            action.run();
          } else if (alive) {
            overdue.add(action);
          }
        });
  }

  @Override
  public long nowMillis() {
    return events.nowMillis();
  }

  boolean isAlive() {
    return alive;
  }

  boolean isRunning() {
    return alive && pauses == 0;
  }

  void kill() {
    alive = false;
  }

  /** Returns what ends the pause. */
  Runnable pause() {
    if (pauses++ == 0 && resumedAtMillis + Promises.NOTICE_MILLIS < nowMillis()) {
      pausedAtMillis = nowMillis();
    }
    return () -> {
      if (--pauses == 0) {
        resumedAtMillis = nowMillis();
        overdue.forEach(this::execute);
        overdue.clear();
      }
    };
  }

  /** It has been awake for long enough to notice a node that failed before this time. */
  long informedUntilMillis() {
    long awakeSince = nowMillis() - Promises.NOTICE_MILLIS;
    return resumedAtMillis < awakeSince ? awakeSince : pausedAtMillis - Promises.NOTICE_MILLIS;
  }
}
