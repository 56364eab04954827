package carpool.shuffle.worker.rounds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.Transmission;
import carpool.link.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FramePackerTest {
  private static final int PAIRS = 100;
  private static final int RECORD_BYTES = 200;
  private static final int DATAGRAM_HEADER_BYTES = 100;

  /** Delivers at once, and keeps the numbers of the records that each node was sent. */
  private static final class UnicastLink implements Frames {
    final Map<Integer, List<Long>> recordsByNode = new HashMap<>();
    int datagrams;

    @Override
    public int maxPayloadBytes() {
      return 9000;
    }

    @Override
    public boolean usesMulticast() {
      return false;
    }

    @Override
    public CompletableFuture<Void> send(Transmission transmission, Meter meter) {
      try {
        byte[] frame = transmission.frame(0);
        assertThat(frame.length).isLessThanOrEqualTo(maxPayloadBytes());
        for (int node : transmission.receivers()) {
          deliver(node, frame);
          meter.add(frame.length + DATAGRAM_HEADER_BYTES);
        }
        return CompletableFuture.completedFuture(null);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void deliver(int node, byte[] frame) {
      datagrams++;
      WireReader in = new WireReader(frame);
      in.raw(FrameFormat.HEADER_BYTES);
      for (int at = FrameFormat.HEADER_BYTES; at < frame.length; at += RECORD_BYTES) {
        recordsByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(in.int64());
        in.raw(RECORD_BYTES - Long.BYTES);
      }
    }
  }

  @Test
  void withoutMulticastRecordsForOneNodeShareDatagramsAndEachCountsOnce() {
    UnicastLink link = new UnicastLink();
    Meter meter = new Meter();
    FramePacker packer = new FramePacker(link, FrameFormat.SPANS, 1, 0, meter);
    Map<Integer, List<Long>> expected = new HashMap<>();
    AtomicInteger encodings = new AtomicInteger();
    List<Runnable> steps = new ArrayList<>();
    for (int first = 0; first < PAIRS; first++) {
      for (int second = first + 1; second < PAIRS; second++) {
        long number = steps.size();
        List<Integer> receivers = List.of(2 * first, 2 * first + 1, 2 * second, 2 * second + 1);
        for (int node : receivers) {
          expected.computeIfAbsent(node, key -> new ArrayList<>()).add(number);
        }
        FramePacker.Record record =
            frame -> {
              encodings.incrementAndGet();
              frame.int64(number).raw(new byte[RECORD_BYTES], 0, RECORD_BYTES - Long.BYTES);
              return RECORD_BYTES;
            };
        steps.add(() -> packer.add(receivers, RECORD_BYTES, record));
      }
    }

    assertThat(new FrameSender(packer, steps.iterator()).start()).isCompleted();

    assertThat(link.recordsByNode).isEqualTo(expected);
    assertThat(encodings).hasValue(steps.size());
    assertThat(link.datagrams).isLessThan(steps.size() / 5);
    assertThat(meter.bytes() - meter.extraCopyBytes())
        .isGreaterThan((long) steps.size() * RECORD_BYTES)
        .isCloseTo(meter.bytes() / 4, withinPercentage(2));
  }
}
