package carpool.cli.report;

import carpool.cli.text.Units;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.shuffle.protocol.MeasureRuns;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.RunRequest;
import carpool.shuffle.protocol.RunSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The room that the runs take which nodes keep for later nights. */
public final class KeptRunSpace {
  private static final long PATIENCE_SECONDS = 2;

  private KeptRunSpace() {}

  /** A line for {@code carpool status}, or nothing if there are none. */
  public static String describe(Path poolDir, PoolStatus status) throws IOException {
    List<String> up =
        status.nodes().stream().filter(it -> it.state().equals("up")).map(it -> it.name()).toList();
    long bytes =
        ask(
            poolDir,
            PoolSpec.read(poolDir).nodes().stream().filter(it -> up.contains(it.name())).toList());
    return bytes == 0
        ? ""
        : "Kept runs take %s, which nodes give up when they need the room.\n"
            .formatted(Units.bytes(bytes));
  }

  /** A node that does not answer at once counts as having none. */
  private static long ask(Path poolDir, List<NodeSpec> nodes) throws IOException {
    if (nodes.isEmpty()) {
      return 0;
    }
    RunRequest.Builder measure = RunRequest.newBuilder().setMeasure(MeasureRuns.newBuilder());
    byte[] request = Messages.encode(Messages.runs(new Digest(0, 0), measure));
    PoolSecret secret = PoolSecret.load(PoolSpec.secretDir(poolDir));
    try (TcpCalls calls = new TcpCalls(secret, null, PoolSpec.read(poolDir)::addressOf)) {
      return Answers.together(
              nodes,
              node ->
                  calls
                      .call(node.id(), request, new Meter())
                      .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS))
          .results()
          .values()
          .stream()
          .mapToLong(answer -> Messages.parse(RunSpace.parser(), answer).getBytes())
          .sum();
    }
  }
}
