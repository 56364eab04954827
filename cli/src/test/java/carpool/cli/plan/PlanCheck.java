package carpool.cli.plan;

import static java.util.stream.Collectors.joining;

import carpool.planner.Calibration;
import carpool.planner.Plan;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.stream.DoubleStream;
import org.apache.commons.math3.optim.InitialGuess;
import org.apache.commons.math3.optim.MaxEval;
import org.apache.commons.math3.optim.SimpleBounds;
import org.apache.commons.math3.optim.nonlinear.scalar.GoalType;
import org.apache.commons.math3.optim.nonlinear.scalar.ObjectiveFunction;
import org.apache.commons.math3.optim.nonlinear.scalar.noderiv.BOBYQAOptimizer;

/**
 * {@code benchmarks/bin/plan-check}: fits the planner to some measured runs, and holds it to the
 * others.
 */
public final class PlanCheck {
  private static final double MAX_BYTES_ERROR = 0.10;
  private static final double MAX_TIME_ERROR = 0.25;
  private static final String RESOURCE =
      "planner/src/main/resources/carpool/planner/calibration.properties";

  /** What makes physical sense, in the order of {@link Calibration#KEYS}. */
  private static final double[] LEAST = {1.02, 0, 0.5, 0, 0.5, 1};

  private static final double[] MOST = {1.2, 200_000, 3, 2, 1, 5};

  private final Path resource;
  private final List<MeasuredRun> runs;
  private List<Integer> fittedLines;
  private Calibration calibration = Calibration.fitted();

  PlanCheck(Path repository) throws IOException {
    resource = repository.resolve(RESOURCE);
    runs = MeasuredRun.readAll(repository.resolve("benchmarks"));
    try (Reader text = Files.newBufferedReader(resource)) {
      Properties stored = new Properties();
      stored.load(text);
      fittedLines = lines(stored.getProperty("fitted_to"));
    }
  }

  /** With an argument, first fits to those lines. */
  public static void main(String[] args) throws IOException {
    PlanCheck check = new PlanCheck(Path.of(""));
    if (args.length > 0) {
      check.fit(lines(args[0]));
    }
    System.out.println(
        "| Line | Commit | Run | Use | Link MB | Predicted | Error | Seconds | Predicted | Error |");
    System.out.println("|---:|---|---|---|---:|---:|---:|---:|---:|---:|");
    check.runs.forEach(run -> System.out.println(check.row(run)));
    List<MeasuredRun> tests = check.tests();
    long met = tests.stream().filter(check::isPredicted).count();
    System.out.printf(
        "%nOf %d timed runs that were held out, %d are within 10%% and 25%%.%n", tests.size(), met);
    System.exit(met >= 3 ? 0 : 1);
  }

  /** The sound, timed runs unlike any that it was fitted to. */
  List<MeasuredRun> tests() {
    return runs.stream()
        .filter(run -> use(run).equals("held out") && run.json().has("seconds"))
        .toList();
  }

  boolean isPredicted(MeasuredRun run) {
    Plan.Night night = run.predict(calibration);
    return Math.abs(run.error("link_bytes", night.linkBytes())) <= MAX_BYTES_ERROR
        && Math.abs(run.error("seconds", night.seconds())) <= MAX_TIME_ERROR;
  }

  private String use(MeasuredRun run) {
    if (fittedLines.contains(run.line())) {
      return "FITTED";
    }
    if (fittedRuns().stream().anyMatch(fitted -> fitted.description().equals(run.description()))) {
      return "repeat";
    }
    return run.isFlawed() ? "flawed" : run.hasLinkRate() ? "held out" : "no rate";
  }

  private List<MeasuredRun> fittedRuns() {
    return runs.stream().filter(run -> fittedLines.contains(run.line())).toList();
  }

  private String row(MeasuredRun run) {
    Plan.Night night = run.predict(calibration);
    return "| %d | %s | %s | %s | %s | %s |"
        .formatted(
            run.line(),
            run.json().path("commit").asText(),
            run.description(),
            use(run),
            cells(run, "link_bytes", night.linkBytes(), 1e6),
            cells(run, "seconds", night.seconds(), 1));
  }

  private static String cells(MeasuredRun run, String figure, double predicted, double unit) {
    return !run.json().has(figure)
        ? " | | "
        : String.format(
            Locale.ROOT,
            "%.0f | %.0f | %+.0f%%",
            run.json().get(figure).asDouble() / unit,
            predicted / unit,
            100 * run.error(figure, predicted));
  }

  /** Least squares on the relative errors. Each constant is searched from 0 to 1 of its range. */
  private void fit(List<Integer> lines) throws IOException {
    fittedLines = lines;
    if (fittedRuns().size() != lines.size()) {
      throw new IllegalArgumentException(
          "some of " + lines + " are not runs that the planner models");
    }
    int count = LEAST.length;
    double[] found =
        new BOBYQAOptimizer(2 * count + 1, 0.2, 1e-5)
            .optimize(
                new MaxEval(100_000),
                new ObjectiveFunction(point -> squaredErrors(Calibration.of(inRange(point)))),
                GoalType.MINIMIZE,
                new SimpleBounds(filled(0), filled(1)),
                new InitialGuess(filled(0.5)))
            .getPoint();
    double[] values = inRange(found);
    calibration = Calibration.of(values);
    var text =
        new StringBuilder(
            "# Written by benchmarks/bin/plan-check, from these lines of benchmarks/results.jsonl.\n");
    text.append(lines.stream().map(String::valueOf).collect(joining(",", "fitted_to=", "\n")));
    for (int i = 0; i < count; i++) {
      text.append(String.format(Locale.ROOT, "%s=%.4f\n", Calibration.KEYS.get(i), values[i]));
    }
    Files.writeString(resource, text);
  }

  private double squaredErrors(Calibration tried) {
    double sum = 0;
    for (MeasuredRun run : fittedRuns()) {
      Plan.Night night = run.predict(tried);
      sum +=
          DoubleStream.of(
                  run.hasLinkRate() ? run.error("link_bytes", night.linkBytes()) : 0,
                  run.error("cpu_seconds", night.cpuSeconds()),
                  run.error("seconds", night.seconds()))
              .filter(Double::isFinite)
              .map(error -> error * error)
              .sum();
    }
    return sum;
  }

  private static double[] inRange(double[] point) {
    double[] values = new double[point.length];
    Arrays.setAll(values, i -> LEAST[i] + point[i] * (MOST[i] - LEAST[i]));
    return values;
  }

  private static double[] filled(double value) {
    return DoubleStream.generate(() -> value).limit(LEAST.length).toArray();
  }

  private static List<Integer> lines(String list) {
    return Arrays.stream(list.split(",")).map(Integer::valueOf).toList();
  }
}
