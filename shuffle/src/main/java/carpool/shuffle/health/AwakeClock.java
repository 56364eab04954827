package carpool.shuffle.health;

/**
 * A clock that stands still while the driver does: in a collection of its garbage, in a long turn
 * of its loop, or while its process is stopped. Nodes are timed by it, since the driver neither
 * launches their tasks nor hears their results meanwhile.
 */
public final class AwakeClock {
  /** A longer time between two ticks is a pause. */
  private static final long MAX_TICK_MILLIS = 500;

  private record Tick(long loopMillis, long awakeMillis, boolean isHeld) {}

  private final Loop loop;
  private volatile Tick last;

  AwakeClock(Loop loop) {
    this.loop = loop;
    this.last = new Tick(loop.nowMillis(), loop.nowMillis(), false);
  }

  /** Call it on the loop, several times a second. */
  void tick() {
    setHeld(last.isHeld);
  }

  /** It also stands still while the engine's scheduler is behind. Call this on the loop. */
  public void setHeld(boolean isHeld) {
    long loopMillis = loop.nowMillis();
    last = new Tick(loopMillis, at(loopMillis), isHeld);
  }

  /** From any thread. */
  public long nowMillis() {
    return at(loop.nowMillis());
  }

  private long at(long loopMillis) {
    Tick tick = last;
    return tick.awakeMillis
        + Math.min(tick.isHeld ? 0 : MAX_TICK_MILLIS, loopMillis - tick.loopMillis);
  }
}
