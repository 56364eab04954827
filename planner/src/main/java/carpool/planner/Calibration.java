package carpool.planner;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.DoubleStream;

/**
 * The model's constants that come from measured nights. {@code benchmarks/bin/plan-check} fits and
 * tests them.
 *
 * @param wireFactor bytes on the link for each byte of the code's load: headers and padding
 * @param stageBytesPerNode what any stage sends, mostly its code and Spark's messages
 * @param cpuFactor all processes' time for each second of a task's own thread
 * @param stageCpuSecondsPerNode what any stage takes, mostly to plan and compile it
 * @param busyShare how much of its cores a pod uses when nothing else holds it back
 * @param overlap the exponent of the norm that joins the resources' times when many jobs run: 1
 *     would be their sum, and infinity the longest
 */
public record Calibration(
    double wireFactor,
    double stageBytesPerNode,
    double cpuFactor,
    double stageCpuSecondsPerNode,
    double busyShare,
    double overlap) {

  /** The constants' names in the resource, in order. */
  public static final List<String> KEYS =
      List.of(
          "wire_factor",
          "stage_bytes_per_node",
          "cpu_factor",
          "stage_cpu_seconds_per_node",
          "busy_share",
          "overlap");

  /**
   * The fitted nights never waited for a disk. This is from two nights that did, on 16 machines.
   * See journal/full-size-projection.md.
   */
  private static final double OVERLAP_WITH_DISKS = 2.2;

  /** From the values of {@link #KEYS}. */
  public static Calibration of(double... values) {
    return new Calibration(values[0], values[1], values[2], values[3], values[4], values[5]);
  }

  public static Calibration fitted() {
    try (InputStream in = Calibration.class.getResourceAsStream("calibration.properties")) {
      Properties fitted = new Properties();
      fitted.load(in);
      return of(KEYS.stream().map(fitted::getProperty).mapToDouble(Double::parseDouble).toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * One job waits for the network, the cores and the disks in turn. Many fill each other's gaps.
   * The link and the cards carry the same bytes at the same time, so only the slower counts.
   */
  double makespanSeconds(Map<Resource, Double> busySeconds, int jobsAtOnce) {
    double ofManyJobs = busySeconds.get(Resource.DISKS) > 0 ? OVERLAP_WITH_DISKS : overlap;
    double exponent = 1 + (ofManyJobs - 1) * (1 - 1.0 / Math.max(1, jobsAtOnce));
    double sum =
        DoubleStream.of(
                Math.max(busySeconds.get(Resource.LINK), busySeconds.get(Resource.CARDS)),
                busySeconds.get(Resource.CORES) / busyShare,
                busySeconds.get(Resource.DISKS))
            .map(seconds -> Math.pow(seconds, exponent))
            .sum();
    return Math.pow(sum, 1 / exponent);
  }
}
