package carpool.link.udp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DatagramWriterTest {
  private static final InetSocketAddress HERE = new InetSocketAddress("127.0.0.1", 1);
  private static final InetSocketAddress THERE = new InetSocketAddress("127.0.0.2", 1);

  /** Each buffer's bytes, and after a slash those of its segments. */
  private final List<String> written = new ArrayList<>();

  private boolean refusesOffload;
  private final DatagramWriter writer = new DatagramWriter(new EmbeddedChannel(new Kernel()), true);

  @Test
  void aRunEndsAtAnotherAddressBeforeALongerDatagramAndAfterAShorterOne() {
    write(HERE, 100, 100, 40, 40, 50);
    write(THERE, 50, 50);
    writer.flush();

    assertThat(written).containsExactly("240/100", "40", "50", "100/50");
  }

  @Test
  void aRunStaysWithinTheKernelsLimits() {
    write(HERE, IntStream.range(0, 65).map(any -> 10).toArray());
    write(HERE, IntStream.range(0, 8).map(any -> 8972).toArray());
    writer.flush();

    assertThat(written).containsExactly("640/10", "10", "62804/8972", "8972");
  }

  @Test
  void onceARunIsRefusedDatagramsGoOneByOne() {
    refusesOffload = true;
    for (int attempt = 0; attempt < 2; attempt++) {
      write(HERE, 100, 100);
      writer.flush();
    }

    assertThat(written).containsExactly("100", "100");
  }

  private void write(InetSocketAddress to, int... lengths) {
    IntStream.of(lengths).forEach(length -> writer.write(new byte[length], to));
  }

  private final class Kernel extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      DatagramPacket packet = (DatagramPacket) message;
      int bytes = packet.content().readableBytes();
      packet.release();
      if (!(packet instanceof SegmentedDatagramPacket run)) {
        written.add("" + bytes);
      } else if (refusesOffload) {
        promise.setFailure(new IOException("Input/output error"));
      } else {
        written.add(bytes + "/" + run.segmentSize());
      }
    }
  }
}
