package carpool.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private final MessageEncoder encoder = new MessageEncoder();
  private final EmbeddedChannel sending = new EmbeddedChannel(encoder);
  private final EmbeddedChannel receiving = new EmbeddedChannel(new MessageDecoder());

  @Test
  void aShortMessageOvertakesALongOne() {
    encoder.send(new Message(Message.Kind.ANSWER, 1, new byte[1 << 20]));
    encoder.send(new Message(Message.Kind.ANSWER, 2, new byte[10]));

    assertThat(deliver()).containsExactly(2, 1);
  }

  @Test
  void aFloodOfShortMessagesDoesNotStarveALongOne() {
    IntStream.range(0, 100)
        .forEach(call -> encoder.send(new Message(Message.Kind.ANSWER, call, new byte[30_000])));
    encoder.send(new Message(Message.Kind.ANSWER, -1, new byte[200_000]));

    assertThat(IntStream.of(deliver()).limit(20)).contains(-1);
  }

  private int[] deliver() {
    sending.runPendingTasks();
    receiving.writeInbound(sending.outboundMessages().toArray());
    return receiving.inboundMessages().stream().mapToInt(m -> ((Message) m).call()).toArray();
  }
}
