package carpool.cli.chaos;

import carpool.cli.host.Deadline;
import carpool.pool.NodeSpec;
import carpool.pool.UserError;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Carries out blows one after another: each in its phase if that comes, and on a healed pool. */
final class Nemesis {
  /** After this, any phase will do. */
  private static final Duration PHASE_PATIENCE = Duration.ofSeconds(4);

  /** After this, so will none. */
  private static final Duration IDLE_PATIENCE = Duration.ofSeconds(60);

  private static final Duration VICTIM_PATIENCE = Duration.ofMinutes(5);
  private static final long POLL_MILLIS = 20;
  private static final int MOST_TRIES = 5;

  private final Rig rig;
  private final Threads threads;
  private final Testbed testbed;
  private final Observer observer;
  private final Weather weather;
  private final List<Client> clients;
  private final Victims victims;
  private final History history;
  private final AtomicInteger longLoads = new AtomicInteger();

  Nemesis(Rig rig, List<Client> clients, Threads threads) {
    this.rig = rig;
    this.threads = threads;
    this.testbed = rig.testbed();
    this.observer = rig.observer();
    this.weather = rig.weather();
    this.clients = clients;
    this.victims = new Victims(testbed, observer, clients);
    this.history = rig.history();
  }

  /** Thread-safe. Stops early at the deadline, or if the pool does not heal. */
  void carryOut(List<Blow> blows, Deadline deadline) throws IOException, InterruptedException {
    for (int i = 0; i < blows.size() && !deadline.hasPassed(); i++) {
      Event.Fault fault = strike(blows.get(i));
      for (int tries = 1; tries < MOST_TRIES && isHarmlessMiss(fault); tries++) {
        fault = strike(blows.get(i));
      }
      history.add(fault);
      System.err.printf(
          "%tT %s on %s %s, in %s: %s; lifted after %d s%s, healed after %d s%n",
          fault.startMillis(),
          fault.kind(),
          fault.role(),
          fault.victim(),
          fault.phases(),
          fault.evidence(),
          (fault.liftedMillis() - fault.startMillis()) / 1000,
          fault.stalled() ? " without progress" : "",
          (fault.healedMillis() - fault.liftedMillis()) / 1000);
      if (fault.unhealed() != null) {
        return;
      }
    }
  }

  private static boolean isHarmlessMiss(Event.Fault fault) {
    return fault.evidence() == null && fault.unhealed() == null;
  }

  private Event.Fault strike(Blow blow) throws IOException, InterruptedException {
    if (blow.kind() == Kind.DISKS_LOST_IN_LOAD) {
      return wipeDisksDuringALoad(blow);
    }
    if (!blow.lasting()) {
      return strikeAnyone(blow);
    }
    weather.longAbsence().lockInterruptibly();
    try {
      return strikeAnyone(blow);
    } finally {
      weather.longAbsence().unlock();
    }
  }

  /** The blow's role loses its disk first. The pool heals before the other does. */
  private Event.Fault wipeDisksDuringALoad(Blow blow) throws IOException, InterruptedException {
    int copies = new Random(blow.seed()).nextBoolean() ? 2 : 3;
    var load = new LongLoad(rig, longLoads.incrementAndGet(), copies);
    load.begin(threads);
    long startMillis = System.currentTimeMillis();
    List<String> wiped = new ArrayList<>();
    String unhealed = null;
    for (Role role : List.of(blow.role(), blow.role() == Role.WORKER ? Role.KEEPER : Role.WORKER)) {
      if (unhealed == null) {
        Event.Fault wipe = strikeAnyone(blow.asWipeOf(role), load::noteLostDisk);
        wiped.add(wipe.victim());
        unhealed = wipe.unhealed();
      }
    }
    load.finish();
    long liftedMillis = System.currentTimeMillis();
    if (unhealed == null) {
      unhealed = observer.awaitHealth().orElse(null);
    }
    long healedMillis = System.currentTimeMillis();
    load.cleanUp();
    return new Event.Fault(
        blow.kind(),
        blow.role(),
        String.join(" and ", wiped),
        false,
        Set.of(Phase.LOAD),
        startMillis,
        liftedMillis,
        healedMillis,
        load.lostDisks() == 0
            ? null
            : "%d disks wiped during a load of %d copies".formatted(load.lostDisks(), copies),
        false,
        unhealed);
  }

  private Event.Fault strikeAnyone(Blow blow) throws IOException, InterruptedException {
    return strikeAnyone(blow, () -> {});
  }

  private Event.Fault strikeAnyone(Blow blow, Runnable justBefore)
      throws IOException, InterruptedException {
    var random = new Random(blow.seed());
    var deadline = Deadline.after(VICTIM_PATIENCE);
    while (!deadline.hasPassed()) {
      // Roles are looked up first, because that takes longer than a phase may last.
      List<Victim> candidates = victims.of(blow);
      if (!candidates.isEmpty()) {
        Victim victim = candidates.get(random.nextInt(candidates.size()));
        Set<Phase> phases = await(blow.phase());
        if (victims.take(victim)) {
          justBefore.run();
          return strike(blow, victim, phases);
        }
      }
      Thread.sleep(10 * POLL_MILLIS);
    }
    throw new UserError("nobody had the role " + blow.role() + ". Try more --nodes.");
  }

  private Event.Fault strike(Blow blow, Victim victim, Set<Phase> phases)
      throws IOException, InterruptedException {
    List<Spell> untilLifted =
        clients.stream()
            .filter(client -> excuses(blow, victim, client))
            .map(client -> client.terminal().ownFault())
            .toList();
    List<Spell> untilHealed = new ArrayList<>(List.of(weather.anyFault()));
    untilHealed.add(weather.driverFaults().record(blow, victim.nodes()));
    if (blow.role().isPod()) {
      untilHealed.add(weather.podAway(victim.nodes().get(0).pod()));
    }
    if (blow.role() == Role.PAIR) {
      untilHealed.add(weather.pairAway(victim.nodes().stream().map(NodeSpec::id).toList()));
    }
    long startMillis = System.currentTimeMillis();
    untilLifted.forEach(Spell::begin);
    untilHealed.forEach(Spell::begin);
    var hold = new Hold(blow, clients);
    Optional<String> evidence = new Strike(testbed, blow, victim, hold).inflict();
    untilLifted.forEach(Spell::end);
    victims.release(victim);
    long liftedMillis = System.currentTimeMillis();
    Optional<String> unhealed = blow.isMild() ? Optional.empty() : observer.awaitHealth();
    untilHealed.forEach(Spell::end);
    return new Event.Fault(
        blow.kind(),
        blow.role(),
        victim.name(),
        blow.lasting(),
        phases,
        startMillis,
        liftedMillis,
        System.currentTimeMillis(),
        evidence.orElse(null),
        hold.stalled(),
        unhealed.orElse(null));
  }

  /**
   * The clients share a machine, so cutting one off cuts off all. A machine that loses its large
   * packets is as good as cut off. One that is slow, or that misses a single node, has no excuse.
   */
  private static boolean excuses(Blow blow, Victim victim, Client client) {
    return blow.role() == Role.CLIENT
        && switch (blow.kind()) {
          case PARTITION, ONE_WAY, LARGE_PACKET_LOSS -> true;
          case KILL, PAUSE -> client.name().equals(victim.name());
          default -> false;
        };
  }

  private Set<Phase> await(Phase wanted) throws InterruptedException {
    var anyWillDo = Deadline.after(PHASE_PATIENCE);
    var noneWillDo = Deadline.after(IDLE_PATIENCE);
    while (true) {
      Set<Phase> phases = observer.phases(clients.stream().anyMatch(Client::isLoading));
      if (phases.contains(wanted)
          || !phases.isEmpty() && anyWillDo.hasPassed()
          || noneWillDo.hasPassed()) {
        return phases;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }
}
