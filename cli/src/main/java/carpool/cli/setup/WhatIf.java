package carpool.cli.setup;

import carpool.coding.Family;
import carpool.metadata.common.UserError;
import carpool.planner.Hardware;
import carpool.planner.Plan;
import carpool.planner.Planner;
import carpool.planner.Setting;
import carpool.planner.Workload;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.regex.PatternSyntaxException;

/**
 * A particular way to run a pool file's night, which {@code carpool plan} is asked to predict.
 *
 * @param code what {@code load} is given, or null
 * @param coding what both {@code load} and {@code run} are given, or {@link Setting#AUTO}
 * @param chunkBytes what {@code load} is given, or null
 * @param jobs a glob of the names of the jobs to run, or null for all
 */
public record WhatIf(Family code, int coding, Long chunkBytes, boolean noMulticast, String jobs) {
  static final WhatIf NONE = new WhatIf(null, Setting.AUTO, null, false, null);

  List<Plan> rank(Hardware hardware, Workload night, List<int[]> divisions) {
    return code == null && coding == Setting.AUTO && chunkBytes == null
        ? Planner.rank(hardware, choose(night), divisions)
        : Planner.rank(
            hardware,
            choose(night),
            divisions,
            List.of(Setting.forced(code, coding).withChunkBytes(chunkBytes)));
  }

  private Workload choose(Workload night) {
    if (jobs == null) {
      return night;
    }
    try {
      PathMatcher glob = FileSystems.getDefault().getPathMatcher("glob:" + jobs);
      Workload chosen = night.only(name -> glob.matches(Path.of(name)));
      if (chosen.jobs().isEmpty()) {
        throw new UserError("no job of the night matches '" + jobs + "'.");
      }
      return chosen;
    } catch (PatternSyntaxException e) {
      throw new UserError("'" + jobs + "' is not a glob. Write it as '23*' or '0[1-4]*'.", e);
    }
  }
}
