package carpool.link;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Gives up on a peer that stays silent while calls are outstanding. It sits below TLS, so that any
 * byte is a sign of life. It counts its own ticks and not the clock, so that a pause of this
 * process is not held against the peer. Used only on the channel's I/O thread.
 */
final class Watchdog extends ChannelInboundHandlerAdapter {
  private static final long TICK_MILLIS = 500;
  private static final int TICKS_BETWEEN_PINGS = 2;
  private static final int TICKS_TO_GIVE_UP = 9;

  private final BooleanSupplier callsOutstanding;
  private final Runnable ping;
  private final Runnable giveUp;
  private ChannelHandlerContext context;
  private int silentTicks;
  private boolean ticking;

  Watchdog(BooleanSupplier callsOutstanding, Runnable ping, Runnable giveUp) {
    this.callsOutstanding = callsOutstanding;
    this.ping = ping;
    this.giveUp = giveUp;
  }

  /** Watches until no call is outstanding. */
  void watch() {
    if (!ticking) {
      ticking = true;
      silentTicks = 0;
      scheduleTick();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object bytes) {
    silentTicks = 0;
    context.fireChannelRead(bytes);
  }

  private void scheduleTick() {
    context.executor().schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void tick() {
    if (!callsOutstanding.getAsBoolean()) {
      ticking = false;
    } else if (++silentTicks == TICKS_TO_GIVE_UP) {
      giveUp.run();
    } else {
      if (silentTicks % TICKS_BETWEEN_PINGS == 0) {
        ping.run();
      }
      scheduleTick();
    }
  }
}
