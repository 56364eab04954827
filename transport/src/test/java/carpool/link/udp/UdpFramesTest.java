package carpool.link.udp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.Groups;
import carpool.link.Header;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.Transmission;
import carpool.link.WireReader;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real sockets on the loopback device. {@link FrameProtocolTest} has loss and congestion. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UdpFramesTest {
  /** More than the 20 addresses that Linux lets one socket join. */
  private static final int BLOCKS = 25;

  @TempDir static Path dir;
  private static PoolSecret secret;

  private final List<UdpFrames> opened = new ArrayList<>();
  private final Map<Integer, Set<Integer>> heard = new ConcurrentHashMap<>();
  private final Meter meter = new Meter();
  private int port;

  @BeforeAll
  static void createSecret() throws IOException {
    secret = PoolSecret.create(dir.resolve("ours"));
  }

  @BeforeEach
  void findPort() throws IOException {
    try (DatagramSocket socket = new DatagramSocket()) {
      port = socket.getLocalPort();
    }
  }

  @AfterEach
  void closeAll() {
    opened.forEach(UdpFrames::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void framesReachTheirReceiversAndNobodyElse(boolean multicast) throws Exception {
    for (int node : List.of(0, 1, 2, 300)) {
      open(secret, node, multicast);
    }
    UdpFrames client = open(secret, -1, multicast);
    int frames = 8;

    client
        .send(new Numbered(List.of(0, 2, 300), 0, 0, frames, client.maxPayloadBytes()), meter)
        .join();

    for (int node : List.of(0, 2, 300)) {
      awaitFrames(node, frames);
    }
    assertThat(heard.get(1)).isEmpty();
    long once = (long) frames * client.maxPayloadBytes() * (multicast ? 1 : 3);
    assertThat(meter.bytes()).isGreaterThan(once);
    assertThat(meter.bytes() - meter.extraCopyBytes())
        .isGreaterThan((long) frames * client.maxPayloadBytes());
    assertThat(meter.extraCopyBytes()).isGreaterThanOrEqualTo(multicast ? 0 : once * 2 / 3);
  }

  @Test
  void framesReachReceiversInOneTwoOrThreeBlocks() throws Exception {
    List<Integer> nodes = List.of(1, 24, 26, 30);
    for (int node : nodes) {
      open(secret, node, true);
    }
    UdpFrames sender = open(secret, 0, true);

    sender.send(new Numbered(List.of(1, 26), 0, 0, 1, 100), meter).join();
    sender.send(new Numbered(List.of(24, 30), 0, 0, 1, 100), meter).join();
    sender.send(new Numbered(nodes, 0, 1, 1, 100), meter).join();

    for (int node : nodes) {
      awaitFrames(node, 2);
    }
    assertThat(nodes.stream().map(sender::blockOf)).containsExactly(1, 24, 1, 5);
    assertThat(meter.extraCopyBytes()).isZero();
  }

  @Test
  void nodesThatDisagreeAboutTheBlocksStillHearEachOther() throws Exception {
    UdpFrames informed = open(secret, 30, true);
    UdpFrames uninformed = open(secret, 31, true);
    informed.follow(groups(BLOCKS + 1));

    informed.send(new Numbered(List.of(31), 0, 0, 4, 100), meter).join();
    uninformed.send(new Numbered(List.of(30), 0, 0, 4, 100), meter).join();

    awaitFrames(30, 4);
    awaitFrames(31, 4);
    assertThat(informed.blockOf(30)).isNotEqualTo(uninformed.blockOf(30));
    // A frame that fell back to unicast would not open these.
    informed.firstDelivery().await();
    uninformed.firstDelivery().await();
  }

  @Test
  void aFullFrameMayNameMoreReceiversThanUsual() throws Exception {
    int last = 2 * Header.USUAL_RECEIVERS;
    open(secret, last, true);
    UdpFrames client = open(secret, -1, true);
    List<Integer> receivers = IntStream.rangeClosed(0, last).boxed().toList();

    client.send(new Numbered(receivers, 0, 0, 2, client.maxPayloadBytes()), meter).join();

    awaitFrames(last, 2);
  }

  @Test
  void theKernelDropsFramesForOthers() throws Exception {
    BlockingQueue<List<Integer>> passed = new LinkedBlockingQueue<>();
    UdpSockets.Listener listener =
        new UdpSockets.Listener() {
          @Override
          public void onDatagram(
              byte[] datagram, int length, InetSocketAddress source, boolean crowded) {
            passed.add(Header.read(new WireReader(datagram, 0, length)).receivers());
          }

          @Override
          public void afterBatch() {}
        };
    UdpSockets sockets = new UdpSockets(address(0).getAddress());
    try {
      sockets.bind(address(0), listener);
      sockets.join(multicastAddress(), 777, listener);
      List<List<Integer>> forOthers = List.of(List.of(1, 2, 3), crowd(9), crowd(776), crowd(785));
      List<List<Integer>> forUs = List.of(List.of(1, 2, 777), crowd(777));
      for (List<Integer> receivers : Stream.concat(forOthers.stream(), forUs.stream()).toList()) {
        sockets.send(new Header(receivers, 0, 0, 1, 0).toBytes(), multicastAddress());
      }
      sockets.flush();

      assertThat(List.of(passed.take(), passed.take())).isEqualTo(forUs);
    } finally {
      sockets.close();
    }
  }

  @Test
  void aSocketThatWasLeftToFillUpIsCrowded() throws Exception {
    CountDownLatch crowding = new CountDownLatch(1);
    CountDownLatch batchEnd = new CountDownLatch(1);
    UdpSockets.Listener listener =
        new UdpSockets.Listener() {
          @Override
          public void onDatagram(
              byte[] datagram, int length, InetSocketAddress source, boolean crowded) {
            if (crowded) {
              crowding.countDown();
            }
          }

          @Override
          public void afterBatch() {
            batchEnd.countDown();
          }
        };
    UdpSockets sockets = new UdpSockets(address(0).getAddress());
    try {
      sockets.bind(address(0), listener);
      // The I/O thread cannot read while it sends.
      sockets
          .loop()
          .execute(
              () -> {
                IntStream.range(0, 1000).forEach(i -> sockets.send(new byte[8000], address(0)));
                sockets.flush();
              });

      batchEnd.await();
      assertThat(crowding.getCount()).isZero();
    } finally {
      sockets.close();
    }
  }

  @Test
  void thousandsOfTinyTransmissionsAllArrive() throws Exception {
    UdpFrames sender = open(secret, 0, true);
    open(secret, 1, true);

    IntStream.range(0, 3000)
        .mapToObj(i -> sender.send(new Numbered(List.of(1), i % 3, i, 1, 100), meter))
        .toList()
        .forEach(CompletableFuture::join);

    awaitFrames(1, 3000);
  }

  @Test
  void strangersAndGarbageAreNotHeard() throws Exception {
    open(secret, 0, true);
    UdpFrames stranger = open(PoolSecret.create(dir.resolve("theirs")), 1, true);
    try (DatagramSocket socket = new DatagramSocket()) {
      for (int length : new int[] {0, 1, 50, 60_000}) {
        socket.send(new DatagramPacket(new byte[length], length, address(0)));
      }
    }

    stranger.send(new Numbered(List.of(0), 0, 99, 1, 100), meter).join();
    open(secret, 2, true).send(new Numbered(List.of(0), 0, 0, 1, 100), meter).join();

    awaitFrames(0, 1);
  }

  @Test
  void closingCompletesEveryTransmissionAndFreesThePort() throws Exception {
    UdpFrames sender = open(secret, 0, true);
    Transmission endless = new Numbered(List.of(1), 0, 0, Integer.MAX_VALUE, 100);
    CompletableFuture<Void> queued = sender.send(endless, meter);
    assertThatThrownBy(() -> open(secret, 0, true))
        .isInstanceOf(BindException.class)
        .hasMessageContaining(":" + port);

    sender.close();

    assertThat(queued).isCompleted();
    assertThat(sender.send(endless, meter)).isCompleted();
    open(secret, 0, true);
  }

  @Test
  void aProbeTellsNoMulticastFromNoAnswer() throws Exception {
    open(secret, 0, true);
    open(secret, 1, false);
    var probe = new MulticastProbe(secret, null, multicastAddress(), this::address);

    assertThat(probe.reaches(List.of(0, 2))).contains(true);
    assertThat(probe.reaches(List.of(1, 2))).contains(false);
    assertThat(probe.reaches(List.of(2))).isEmpty();
  }

  @Test
  void framesReachANodeThatHearsNoMulticastOnceItIsTurnedOff() throws Exception {
    open(secret, 0, true);
    open(secret, 1, false);
    UdpFrames sender = open(secret, 2, true);

    sender.useMulticast(false);
    sender.send(new Numbered(List.of(0, 1), 0, 0, 8, 100), meter).join();

    awaitFrames(0, 8);
    awaitFrames(1, 8);
  }

  @Test
  void framesAreNotSharedWhileMulticastHasStopped() throws Exception {
    open(secret, 1, false);
    UdpFrames sender = open(secret, 0, true);
    assertThat(sender.mostReceiversAtOnce()).isGreaterThan(1);

    while (sender.mostReceiversAtOnce() > 1) {
      sender.send(new Numbered(List.of(1), 0, 0, 8, 100), meter).get();
    }

    assertThat(sender.usesMulticast()).isTrue();
  }

  private static List<Integer> crowd(int last) {
    return IntStream.concat(IntStream.range(0, Header.USUAL_RECEIVERS), IntStream.of(last))
        .boxed()
        .toList();
  }

  private UdpFrames open(PoolSecret key, int node, boolean multicast) throws IOException {
    Set<Integer> numbers = heard.computeIfAbsent(node, n -> ConcurrentHashMap.newKeySet());
    UdpFrames frames =
        UdpFrames.open(
            key,
            node,
            node < 0 ? null : address(node).getAddress(),
            groups(BLOCKS),
            multicast,
            this::address,
            payload -> numbers.add(Numbered.numberOf(payload)));
    opened.add(frames);
    return frames;
  }

  /** Pods of a hundred nodes, which are dealt to the blocks in turn. */
  private Groups groups(int blocks) {
    return new Groups(
        multicastAddress(),
        node -> {
          String prefix = "239." + (78 + node / 100) + ".";
          Groups.Pod pod =
              new Groups.Pod(
                  new InetSocketAddress(prefix + "9.1", port),
                  blocks,
                  n -> new InetSocketAddress(prefix + n / 256 + "." + n % 256, port));
          return new Groups.Place(pod, node % blocks);
        });
  }

  private InetSocketAddress address(int node) {
    return new InetSocketAddress("127.77." + node / 200 + "." + (1 + node % 200), port);
  }

  private InetSocketAddress multicastAddress() {
    return new InetSocketAddress("239.77.0.1", port);
  }

  private void awaitFrames(int node, int count) throws InterruptedException {
    while (heard.get(node).size() < count) {
      Thread.sleep(10);
    }
    assertThat(heard.get(node)).isEqualTo(Set.copyOf(IntStream.range(0, count).boxed().toList()));
  }
}
