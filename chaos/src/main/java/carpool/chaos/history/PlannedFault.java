package carpool.chaos.history;

import carpool.metadata.common.UserError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A fault that is planned.
 *
 * @param phase the one to wait for
 * @param lasting see {@link Hold}
 * @param seed decides the victim among those in the role, and all other details
 */
public record PlannedFault(
    Kind kind, Role role, Phase phase, long holdMillis, boolean lasting, long seed) {
  private static final long MIN_HOLD_MILLIS = 1_000;

  /** Half as long again as a ZooKeeper session, so that some victims lose theirs and some don't. */
  private static final long MAX_HOLD_MILLIS = 9_000;

  /** Deals every pair of kind and role once before any twice, and the kinds in turn. */
  public static List<PlannedFault> plan(
      long seed, int count, Set<Kind> kinds, Set<Role> roles, int lastingPercent) {
    var random = new Random(seed);
    List<PlannedFault> blows = new ArrayList<>();
    if (kinds.stream().noneMatch(kind -> roles.stream().anyMatch(kind::canStrike))) {
      throw new UserError("none of those kinds of fault can strike any of those roles.");
    }
    while (blows.size() < count) {
      Map<Kind, List<Role>> deck = new LinkedHashMap<>();
      for (Kind kind : shuffled(kinds.stream().sorted(), random)) {
        deck.put(kind, shuffled(roles.stream().sorted().filter(kind::canStrike), random));
      }
      while (deck.values().stream().anyMatch(left -> !left.isEmpty())) {
        deck.forEach(
            (kind, left) -> {
              if (!left.isEmpty()) {
                Phase phase = Phase.values()[blows.size() % Phase.values().length];
                long holdMillis = random.nextLong(MIN_HOLD_MILLIS, MAX_HOLD_MILLIS);
                Role role = left.remove(0);
                long details = random.nextLong();
                boolean lasting =
                    kind.canLast(role) && Math.floorMod(details, 100) < lastingPercent;
                blows.add(new PlannedFault(kind, role, phase, holdMillis, lasting, details));
              }
            });
      }
    }
    return blows.subList(0, count);
  }

  /** One of the steps of a {@link Kind#DISKS_LOST_IN_LOAD}. */
  public PlannedFault asWipeOf(Role victim) {
    return new PlannedFault(Kind.WIPED_DISK, victim, phase, holdMillis, false, seed);
  }

  public PlannedFault in(Phase other) {
    return new PlannedFault(kind, role, other, holdMillis, lasting, seed);
  }

  /** Whether it is brief and takes no node or driver away, so that it may overlap any other. */
  public boolean isMild() {
    return !lasting
        && (kind == Kind.SLOW
            || kind == Kind.LOSS
            || kind == Kind.CLOCK_JUMP
            || role == Role.CLIENT
            || role == Role.EXECUTOR);
  }

  private static <T> List<T> shuffled(Stream<T> items, Random random) {
    List<T> list = new ArrayList<>(items.toList());
    Collections.shuffle(list, random);
    return list;
  }
}
