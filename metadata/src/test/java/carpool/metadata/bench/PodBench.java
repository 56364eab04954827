package carpool.metadata.bench;

import carpool.link.PoolSecret;
import carpool.metadata.SamplePools;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Scanner;

/**
 * Sends the frames of one stage over mirrored pairs, between real sockets, and prints what they
 * cost. benchmarks/bin/pod-bench runs it, and describes its settings.
 */
final class PodBench {
  static final boolean ON_BRIDGE = setting("BRIDGE", 0) == 1;
  static final int FRAME_BYTES = setting("FRAME_BYTES", 6500);
  static final int PERCENT = setting("PERCENT", 100);
  private static final int NODES_PER_PROCESS = ON_BRIDGE ? 1 : setting("NODES_PER_PROCESS", 1);

  private final List<Process> processes = new ArrayList<>();
  private final List<Scanner> outputs = new ArrayList<>();

  /** Takes an empty folder, and the numbers of small, mid and large nodes. */
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    int[] counts = Arrays.stream(args[1].split(",")).mapToInt(Integer::parseInt).toArray();
    String network = ON_BRIDGE ? "10.1." : "127.1.";
    PoolSpec spec =
        SamplePools.onePod(
            counts[0], counts[1], counts[2], id -> network + id / 200 + "." + (1 + id % 200));
    spec.write(dir);
    PoolSecret.create(PoolSpec.secretDir(dir));
    PodBench bench = new PodBench();
    try {
      for (int first = 0; first < spec.nodes().size(); first += NODES_PER_PROCESS) {
        bench.start(dir, first, Math.min(spec.nodes().size(), first + NODES_PER_PROCESS));
      }
      bench.measure();
    } finally {
      bench.processes.forEach(Process::destroyForcibly);
    }
  }

  private void start(Path dir, int firstNode, int endNode) throws IOException {
    List<String> command = new ArrayList<>();
    if (ON_BRIDGE) {
      command.addAll(List.of("ip", "netns", "exec", "n" + firstNode));
    }
    command.addAll(
        List.of(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx" + (96 + 32 * NODES_PER_PROCESS) + "m",
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=2",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=info",
            PodBenchNode.class.getName(),
            dir.toString(),
            String.valueOf(firstNode),
            String.valueOf(endNode)));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    processes.add(process);
    outputs.add(new Scanner(process.getInputStream()));
  }

  private void measure() throws IOException, InterruptedException {
    outputs.forEach(Scanner::nextLine);
    long startNanos = System.nanoTime();
    step();
    outputs.forEach(Scanner::nextLine);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Thread.sleep(1000);
    step();
    double frames = sumOfNextNumbers();
    double payloadBytes = sumOfNextNumbers();
    double meteredBytes = sumOfNextNumbers();
    double deliveries = sumOfNextNumbers();
    double delivered = sumOfNextNumbers();
    double cpuSeconds = sumOfNextNumbers() / 1e9;
    System.out.printf(
        "%.0f frames with %.0f payload bytes in %.1f s: %.0f Mbit/s, metered %.4f x payload,"
            + " %.0f of %.0f deliveries missed, %.2f CPU seconds for each Gbit sent%n",
        frames,
        payloadBytes,
        seconds,
        payloadBytes * 8e-6 / seconds,
        meteredBytes / payloadBytes,
        deliveries - delivered,
        deliveries,
        cpuSeconds / (payloadBytes * 8e-9));
  }

  private double sumOfNextNumbers() {
    return outputs.stream().mapToLong(Scanner::nextLong).sum();
  }

  private void step() throws IOException {
    for (Process process : processes) {
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
    }
  }

  static int setting(String name, int otherwise) {
    return Integer.parseInt(System.getenv().getOrDefault(name, String.valueOf(otherwise)));
  }
}
