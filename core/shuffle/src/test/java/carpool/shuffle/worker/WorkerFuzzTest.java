package carpool.shuffle.worker;

import static carpool.shuffle.worker.Fuzzer.fuzz;
import static carpool.shuffle.worker.TestNode.SESSION;
import static carpool.shuffle.worker.TestNode.STAGE;
import static carpool.shuffle.worker.TestNode.collection;
import static carpool.shuffle.worker.TestNode.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Piece;
import carpool.shuffle.protocol.RecoveryListing;
import carpool.shuffle.protocol.Request;
import carpool.shuffle.protocol.SealedPartition;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Every parser of the module, with the code that acts on what it parsed. Each of three nodes has
 * mapped the two inputs that are not its number, so the three make a group.
 */
class WorkerFuzzTest {
  private static final long DISK_BYTES = 1 << 20;
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final byte[][] PIECES = {
    randomBytes(90, 0), randomBytes(70, 1), randomBytes(60, 2), {}
  };
  private static final Request DROP_ALL = new Request.Drop(Long.MAX_VALUE, true, List.of());

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final List<TestNode> nodes = new ArrayList<>();
  private UnaryOperator<byte[]> answers = answer -> answer;
  private TestNode owner;
  private MapReport wanted;

  @BeforeEach
  void start() throws IOException {
    for (int node : MEMBERS) {
      nodes.add(new TestNode(node, disks.getPath("/n" + node), DISK_BYTES, this::call));
      nodes.get(node).map((node + 1) % 3, PIECES);
      nodes.get(node).map((node + 2) % 3, PIECES);
    }
    owner = nodes.get(0);
    wanted = nodes.get(1).map(0, PIECES);
  }

  @AfterEach
  void stop() throws IOException {
    disks.close();
  }

  private CompletableFuture<byte[]> call(int node, byte[] request, Meter meter) {
    return node < nodes.size()
        ? nodes.get(node).exchange.handle(request).thenApply(answers)
        : CompletableFuture.failedFuture(new UnreachableException("no such node"));
  }

  private Request.Code code(int member) {
    List<Request.Share> shares =
        MEMBERS.stream().map(n -> new Request.Share(n, List.of(n))).toList();
    List<List<Integer>> units = MEMBERS.stream().map(List::of).toList();
    List<Long> own = List.of(wanted.bundleBytes(List.of(member)));
    return new Request.Code(
        STAGE, 0, 40, shares, List.of(new Request.Group(1, MEMBERS, units, own)), false);
  }

  private Request.Confirm confirmation() {
    Digest roots = Request.Confirm.digest(Collections.nCopies(3, wanted.root()));
    return new Request.Confirm(STAGE, SESSION, List.of(0), BitSet.valueOf(new byte[] {7}), roots);
  }

  private Request.Pull pull() {
    int bytes = (int) wanted.bundleBytes(List.of(0));
    return new Request.Pull(
        STAGE, List.of(0), List.of(new Request.Slice(0, wanted.root(), 0, bytes)));
  }

  private void resetOwner() throws IOException {
    owner.ask(DROP_ALL);
    assertThat(owner.freeBytes()).isEqualTo(DISK_BYTES);
    owner.map(1, PIECES);
    owner.map(2, PIECES);
    owner.frames.clear();
  }

  /** Whether it could be read. Rows that are not the right ones fail the test. */
  private boolean readsRight(TestNode node) throws IOException {
    try (InputStream in = node.open(wanted, 0)) {
      assertThat(in.readAllBytes()).isEqualTo(PIECES[0]);
      return true;
    } catch (MissingPieceException e) {
      return false;
    }
  }

  @Test
  void requests() throws IOException {
    List<Request> seeds =
        List.of(
            new Request.Ping(3),
            new Request.Adopt(STAGE, 7, 0xfff),
            new Request.Survey(STAGE, 0),
            code(0),
            collection(wanted, 0, 1, 2),
            confirmation(),
            new Request.Pull(
                STAGE, List.of(0, 3), List.of(new Request.Slice(1, wanted.root(), 4, 30))),
            new Request.Locate(STAGE, SESSION, 0),
            new Request.Scrub(STAGE),
            new Request.Drop(9, false, List.of(STAGE)),
            new Request.Fill(),
            new Request.Read(new SealedPartition(STAGE, SESSION, 0, Digest.hasher().finish()), 0),
            new Request.Echo(20),
            new Request.SpeedTest(List.of(1, 8), 100, 400),
            new Request.Probe(List.of(1, 8), true));
    byte[] output = Files.readAllBytes(owner.file(MapOutput.fileName(1, wanted.root())));
    fuzz(
        seeds.stream().map(Request::encode).toList(),
        input -> {
          resetOwner();
          Files.write(owner.folder.resolve(ShuffleWorker.INCOMING).resolve("fff"), output);
          Throwable failure =
              owner.exchange.handle(input).handle((answer, e) -> e).getNow(new Error("no answer"));
          if (failure != null) {
            assertThat(failure)
                .isInstanceOfAny(
                    MalformedException.class, RefusedException.class, IOException.class);
          }
          return failure == null;
        });
  }

  @Test
  void frames() throws IOException {
    nodes.get(1).ask(code(1));
    nodes.get(2).ask(code(2));
    List<byte[]> frames = Stream.of(1, 2).flatMap(n -> nodes.get(n).frames.stream()).toList();
    fuzz(
        frames,
        input -> {
          resetOwner();
          owner.ask(code(0));
          frames.forEach(owner.exchange::onFrame);
          owner.exchange.onFrame(input);
          FetchResult collected = FetchResult.decode(owner.ask(collection(wanted, 0, 1)));
          assertThat(readsRight(owner)).isTrue();
          return collected.pulls() == 0;
        });
  }

  @Test
  void pullAnswers() throws IOException {
    fuzz(List.of(nodes.get(1).ask(pull())), this::collects);
  }

  @Test
  void bundles() throws IOException {
    byte[] bundle = new WireReader(nodes.get(1).ask(pull())).bytes();
    fuzz(
        List.of(bundle),
        input -> collects(new WireWriter().bytes(Arrays.copyOf(input, bundle.length)).toBytes()));
  }

  private boolean collects(byte[] answer) throws IOException {
    owner.ask(DROP_ALL);
    answers = real -> answer;
    boolean verified = FetchResult.decode(owner.ask(collection(wanted, 0, 1))).lost().isEmpty();
    assertThat(readsRight(owner)).isEqualTo(verified);
    return verified;
  }

  @Test
  void replies() throws IOException {
    byte[] collected = owner.ask(collection(wanted, 0, 9, 1));
    byte[] located = owner.ask(new Request.Locate(STAGE, SESSION, 0));
    List<Consumer<byte[]>> parsers =
        List.of(
            FetchResult::decode,
            RecoveryListing::decode,
            MapReport::decode,
            bytes -> new WireReader(bytes).list(Piece::read));
    fuzz(
        List.of(collected, owner.ask(new Request.Survey(STAGE, 0)), wanted.encode(), located),
        input -> {
          boolean accepted = false;
          for (Consumer<byte[]> parser : parsers) {
            try {
              parser.accept(input);
              accepted = true;
            } catch (MalformedException e) {
              // At most one of the parsers is the right one.
            }
          }
          return accepted;
        });
  }

  @Test
  void mapOutputs() throws IOException {
    String name = MapOutput.fileName(0, wanted.root());
    byte[] output = Files.readAllBytes(nodes.get(1).file(name));
    fuzz(List.of(output), input -> restartsWith(Map.of(name, input)));
  }

  @Test
  void inboxLogs() throws IOException {
    owner.ask(collection(wanted, 0, 1));
    owner.ask(collection(wanted, 1, 1));
    byte[] inbox = Files.readAllBytes(owner.file("inbox"));
    byte[] log = Files.readAllBytes(owner.file("verified"));
    fuzz(List.of(log), input -> restartsWith(Map.of("inbox", inbox, "verified", input)));
  }

  /** With a right checksum, so that the mutations get as far as the entry's fields. */
  @Test
  void inboxLogEntries() throws IOException {
    owner.ask(collection(wanted, 0, 1));
    byte[] inbox = Files.readAllBytes(owner.file("inbox"));
    byte[] entry = new WireReader(Files.readAllBytes(owner.file("verified"))).bytes();
    fuzz(
        List.of(entry),
        input -> {
          byte[] log = new WireWriter().bytes(input).digest(Digest.of(input)).toBytes();
          return restartsWith(Map.of("inbox", inbox, "verified", log));
        });
  }

  private boolean restartsWith(Map<String, byte[]> files) throws IOException {
    Path folder = disks.getPath("/restarted");
    Folders.delete(folder);
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      Path stage = Files.createDirectories(folder.resolve(STAGE.hex()));
      Files.write(stage.resolve(file.getKey()), file.getValue());
    }
    try (TestNode node = new TestNode(0, folder, DISK_BYTES, this::call)) {
      RecoveryListing.decode(node.ask(new Request.Survey(STAGE, 0)));
      node.ask(collection(wanted, 0));
      return readsRight(node);
    }
  }
}
