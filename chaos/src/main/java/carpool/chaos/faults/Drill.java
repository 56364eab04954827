package carpool.chaos.faults;

import carpool.chaos.history.DefaultPath;
import carpool.chaos.history.Kind;
import carpool.chaos.history.PlannedFault;
import carpool.chaos.history.Role;
import carpool.metadata.common.UserError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One night and the fault that is aimed at it.
 *
 * @param round how many drills have had this subject before
 */
public record Drill(Subject subject, int round, PlannedFault fault) {
  public enum Subject {
    SHARED_SORT(DefaultPath.KEPT_RUNS, DefaultPath.STRIPES),
    REPLY(DefaultPath.REPLIES),
    HOT_KEYS(DefaultPath.SPLIT_JOINS, DefaultPath.SPLIT_WINDOWS),
    SCRIPT(DefaultPath.SCRIPTS),
    DISK(DefaultPath.SEVERAL_DISKS),
    RESTART(DefaultPath.RESTART);

    private final Set<DefaultPath> paths;

    Subject(DefaultPath... paths) {
      this.paths = Set.of(paths);
    }

    /** Those that must run under the fault. */
    public Set<DefaultPath> paths() {
      return paths;
    }

    private boolean takes(Kind kind) {
      return kind != Kind.DISKS_LOST_IN_LOAD && (kind == Kind.FAILED_DISK) == (this == DISK);
    }

    /** A restart takes one node away, and work is not promised to go on without a second. */
    private boolean takes(Role role) {
      return this == RESTART ? role == Role.DRIVER || role == Role.EXECUTOR : role != Role.CLIENT;
    }
  }

  /** The subjects take turns. One that none of these faults can strike is left out. */
  public static List<Drill> plan(
      long seed, int count, Set<Kind> kinds, Set<Role> roles, int lastingPercent) {
    var random = new Random(seed);
    List<Drill> drills = new ArrayList<>();
    for (Subject subject : Subject.values()) {
      Set<Kind> itsKinds = kinds.stream().filter(subject::takes).collect(Collectors.toSet());
      Set<Role> itsRoles = roles.stream().filter(subject::takes).collect(Collectors.toSet());
      long itsSeed = random.nextLong();
      if (itsKinds.stream().anyMatch(kind -> itsRoles.stream().anyMatch(kind::canStrike))) {
        var faults = PlannedFault.plan(itsSeed, count, itsKinds, itsRoles, lastingPercent);
        for (int round = 0; round < count; round++) {
          drills.add(new Drill(subject, round, faults.get(round)));
        }
      }
    }
    if (drills.size() < count) {
      throw new UserError("none of those faults can be aimed at a night.");
    }
    return drills.stream().sorted(Comparator.comparing(Drill::round)).limit(count).toList();
  }
}
