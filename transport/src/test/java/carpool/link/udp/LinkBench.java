package carpool.link.udp;

import carpool.link.PoolSecret;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Measures frames and calls between cold JVMs by the kernel's meter. benchmarks/bin/link-bench runs
 * it.
 */
final class LinkBench {
  static final int NODES = 15;
  static final int SENDERS = setting("SENDERS", NODES);
  static final int CALLERS = setting("CALLERS", 0);
  static final int CALLS_AT_ONCE = setting("CALLS_AT_ONCE", 3);
  static final int ANSWER_BYTES = setting("ANSWER_BYTES", 1 << 20);
  private static final int DURATION_SECONDS = setting("DURATION", 8);

  private final List<Process> nodes = new ArrayList<>();
  private final List<Scanner> outputs = new ArrayList<>();

  public static void main(String[] args) throws Exception {
    PoolSecret.create(Path.of(args[0]));
    LinkBench bench = new LinkBench();
    try {
      for (int node = 0; node < NODES; node++) {
        bench.start(args[0], node);
      }
      bench.measure();
    } finally {
      bench.nodes.forEach(Process::destroyForcibly);
    }
  }

  private void start(String secretDir, int node) throws IOException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx192m",
                "-XX:+UseSerialGC",
                "-Dslf4j.internal.verbosity=ERROR",
                "-cp",
                System.getProperty("java.class.path"),
                BenchNode.class.getName(),
                secretDir,
                String.valueOf(node))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    nodes.add(process);
    outputs.add(new Scanner(process.getInputStream()));
  }

  private void measure() throws IOException, InterruptedException {
    outputs.forEach(Scanner::nextLine);
    long startBytes = linkBytes();
    long startNanos = System.nanoTime();
    step();
    Thread.sleep(DURATION_SECONDS * 1000L);
    double mbitPerSecond = (linkBytes() - startBytes) * 8e3 / (System.nanoTime() - startNanos);
    step();
    outputs.forEach(Scanner::nextLine);
    Thread.sleep(500);
    step();
    double[] sums = new double[5];
    for (Scanner output : outputs) {
      for (int i = 0; i < sums.length; i++) {
        sums[i] += output.nextLong();
      }
    }
    double frames = Math.max(1, sums[0]);
    double payloadBytes = Math.max(1, sums[1]);
    double metered = sums[3] + sums[4];
    System.out.printf(
        "%.0f Mbit/s, frames cost %.4f x payload, %.0f of %.0f deliveries missed,"
            + " calls had %.1f%%, meter / kernel %.4f%n",
        mbitPerSecond,
        sums[3] / payloadBytes,
        sums[2],
        4 * frames,
        100 * sums[4] / metered,
        metered / (linkBytes() - startBytes));
  }

  private void step() throws IOException {
    for (Process node : nodes) {
      node.getOutputStream().write('\n');
      node.getOutputStream().flush();
    }
  }

  private static long linkBytes() throws IOException {
    Process tc = new ProcessBuilder("tc", "-s", "qdisc", "show", "dev", "link0").start();
    String output = new String(tc.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    Matcher sent = Pattern.compile("Sent (\\d+) bytes").matcher(output);
    if (!sent.find()) {
      throw new IOException("there is no link0: run this under benchmarks/bin/onelink");
    }
    return Long.parseLong(sent.group(1));
  }

  private static int setting(String name, int otherwise) {
    return Integer.parseInt(System.getenv().getOrDefault(name, String.valueOf(otherwise)));
  }
}
