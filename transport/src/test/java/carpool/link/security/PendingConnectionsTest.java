package carpool.link.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PendingConnectionsTest {
  private static final long FOR_EVER = Long.MAX_VALUE;
  private static final InetSocketAddress MEMBER = new InetSocketAddress("127.0.0.1", 1);
  private static final InetSocketAddress STRANGER = new InetSocketAddress("127.0.0.2", 1);

  @Test
  void aStrangersConnectionsDisplaceOnlyEachOtherOldestFirst() {
    var pending = new PendingConnections(4, FOR_EVER);
    List<Object> closed = new ArrayList<>();
    var member = pending.add(MEMBER, () -> closed.add("member"));

    for (int i = 0; i < 6; i++) {
      int number = i;
      pending.add(STRANGER, () -> closed.add(number));
    }

    assertThat(closed).containsExactly(0, 1, 2);
    assertThat(member.release()).isTrue();
  }

  @Test
  void aConnectionThatAuthenticatedNoLongerCounts() {
    var pending = new PendingConnections(1, FOR_EVER);
    List<String> closed = new ArrayList<>();

    pending.add(MEMBER, () -> closed.add("first")).release();
    var second = pending.add(MEMBER, () -> closed.add("second"));
    pending.add(MEMBER, () -> closed.add("third"));

    assertThat(closed).containsExactly("second");
    assertThat(second.release()).isFalse();
  }

  @Test
  void anOldConnectionIsClosed() throws InterruptedException {
    var closed = new CountDownLatch(1);
    var ticket = new PendingConnections(4, 10).add(STRANGER, closed::countDown);

    closed.await();

    assertThat(ticket.release()).isFalse();
  }
}
