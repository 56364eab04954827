package carpool.link.udp;

import carpool.link.CallServer;
import carpool.link.Groups;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One process of {@link LinkBench}. It takes a step for each line on its input. */
final class BenchNode {
  private static final int RECEIVERS = 4;
  private static final int QUEUED_TRANSMISSIONS = 200;

  private final int self;
  private final UdpFrames frames;
  private final TcpCalls calls;
  private final BitSet heard = new BitSet();
  private final Meter frameMeter = new Meter();
  private final Meter callMeter = new Meter();
  private final AtomicLong framesMade = new AtomicLong();
  private volatile boolean running = true;

  private BenchNode(PoolSecret secret, int self) throws IOException {
    this.self = self;
    InetSocketAddress multicast = new InetSocketAddress("239.1.0.1", 7001);
    frames =
        UdpFrames.open(
            secret,
            self,
            address(self).getAddress(),
            Groups.single(multicast),
            true,
            BenchNode::address,
            payload -> heard.set(Numbered.numberOf(payload)));
    calls = new TcpCalls(secret, address(self).getAddress(), BenchNode::address);
    CallServer.tcp(
        secret,
        address(self),
        request -> CompletableFuture.completedFuture(new byte[ByteBuffer.wrap(request).getInt()]));
  }

  public static void main(String[] args) throws Exception {
    BenchNode node = new BenchNode(PoolSecret.load(Path.of(args[0])), Integer.parseInt(args[1]));
    Scanner steps = new Scanner(System.in);
    System.out.println("ready");
    steps.nextLine();
    List<CompletableFuture<Void>> work = new ArrayList<>();
    if (node.self < LinkBench.SENDERS) {
      work.add(CompletableFuture.runAsync(node::sendFrames, task -> new Thread(task).start()));
    }
    if (node.self < LinkBench.CALLERS) {
      work.add(CompletableFuture.runAsync(node::makeCalls, task -> new Thread(task).start()));
    }
    steps.nextLine();
    node.running = false;
    work.forEach(CompletableFuture::join);
    System.out.println("stopped");
    steps.nextLine();
    System.out.printf(
        "%d %d %d %d %d%n",
        node.framesMade.get(),
        node.framesMade.get() * node.frames.maxPayloadBytes(),
        node.framesMade.get() * RECEIVERS - node.heard.cardinality(),
        node.frameMeter.bytes(),
        node.callMeter.bytes());
  }

  /** Transmissions of one to five frames, each for other receivers: the worst case for acks. */
  private void sendFrames() {
    Random random = new Random(self);
    List<Integer> others =
        new ArrayList<>(
            IntStream.range(0, LinkBench.NODES).filter(n -> n != self).boxed().toList());
    Semaphore room = new Semaphore(QUEUED_TRANSMISSIONS);
    while (running) {
      room.acquireUninterruptibly();
      Collections.shuffle(others, random);
      List<Integer> receivers = List.copyOf(others.subList(0, RECEIVERS));
      int count = 1 + random.nextInt(5);
      int first = (int) framesMade.getAndAdd(count) + (self << 22);
      frames
          .send(new Numbered(receivers, 0, first, count, frames.maxPayloadBytes()), frameMeter)
          .thenRun(room::release);
    }
    room.acquireUninterruptibly(QUEUED_TRANSMISSIONS);
  }

  private void makeCalls() {
    byte[] request = ByteBuffer.allocate(40).putInt(LinkBench.ANSWER_BYTES).array();
    Semaphore room = new Semaphore(LinkBench.CALLS_AT_ONCE);
    while (running) {
      room.acquireUninterruptibly();
      calls
          .call((self + 1) % LinkBench.NODES, request, callMeter)
          .whenComplete(
              (answer, failure) -> {
                if (failure != null) {
                  failure.printStackTrace();
                }
                room.release();
              });
    }
    room.acquireUninterruptibly(LinkBench.CALLS_AT_ONCE);
  }

  private static InetSocketAddress address(int node) {
    return new InetSocketAddress("127.1.0." + (1 + node), 7000);
  }
}
