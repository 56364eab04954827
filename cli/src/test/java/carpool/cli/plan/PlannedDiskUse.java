package carpool.cli.plan;

import carpool.cli.setup.Sizes;
import carpool.coding.Family;
import carpool.metadata.common.Json;
import carpool.planner.Calibration;
import carpool.planner.Forecast;
import carpool.planner.Hardware;
import carpool.planner.Machine;
import carpool.planner.Network;
import carpool.planner.Plan;
import carpool.planner.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prints what the planner expects one mirrored pod on an unlimited link to read and write, for
 * {@code benchmarks/bin/disk-check}. That tool cannot ask {@code carpool plan}, because its nodes
 * have less memory than a pool file allows.
 */
public final class PlannedDiskUse {
  private PlannedDiskUse() {}

  /**
   * Takes a file of sizes, their scale, the count of nodes, each one's cores and memory, r, and the
   * size of a chunk.
   */
  public static void main(String[] args) {
    int count = Integer.parseInt(args[2]);
    int cores = Integer.parseInt(args[3]);
    long memoryBytes = Long.parseLong(args[4]);
    List<Machine> nodes =
        IntStream.range(0, count)
            .mapToObj(node -> new Machine("node", "host" + node, cores, memoryBytes, 1L << 40))
            .toList();
    Plan plan =
        Forecast.of(
            new Hardware(nodes, new Network(1e12, true), count * cores, 1),
            Sizes.read(Path.of(args[0])).scaled(Double.parseDouble(args[1])),
            new int[count],
            Setting.forced(Family.MIRRORED, Integer.parseInt(args[5]))
                .withChunkBytes(Long.parseLong(args[6])),
            Calibration.fitted());
    System.out.println(Json.pretty(plan.night().disk()));
  }
}
