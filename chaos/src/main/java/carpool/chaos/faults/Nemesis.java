package carpool.chaos.faults;

import carpool.chaos.history.Event;
import carpool.chaos.history.History;
import carpool.chaos.history.Kind;
import carpool.chaos.history.Phase;
import carpool.chaos.history.PlannedFault;
import carpool.chaos.history.Role;
import carpool.chaos.testbed.ActiveFaults;
import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.Observer;
import carpool.chaos.testbed.Spell;
import carpool.chaos.testbed.Testbed;
import carpool.chaos.testbed.Threads;
import carpool.chaos.testbed.Victim;
import carpool.chaos.workload.Client;
import carpool.chaos.workload.LongLoad;
import carpool.cli.host.Deadline;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Carries out blows one after another: each in its phase if that comes, and on a healed pool. */
public final class Nemesis {
  private static final Duration VICTIM_PATIENCE = Duration.ofMinutes(5);
  private static final long POLL_MILLIS = 200;
  private static final int MAX_TRIES = 5;

  private final ChaosContext chaosContext;
  private final Threads threads;
  private final Testbed testbed;
  private final Observer observer;
  private final ActiveFaults activeFaults;
  private final List<Client> clients;
  private final Target anyWork;
  private final Victims victims;
  private final History history;
  private final AtomicInteger longLoads = new AtomicInteger();

  public Nemesis(ChaosContext chaosContext, List<Client> clients, Threads threads) {
    this.chaosContext = chaosContext;
    this.threads = threads;
    this.testbed = chaosContext.testbed();
    this.observer = chaosContext.observer();
    this.activeFaults = chaosContext.activeFaults();
    this.clients = clients;
    this.anyWork = new AnyWork(observer, clients);
    this.victims = new Victims(testbed, observer, clients);
    this.history = chaosContext.history();
  }

  /** Thread-safe. Stops early at the deadline, or if the pool does not heal. */
  public void carryOut(List<PlannedFault> blows, Deadline deadline)
      throws IOException, InterruptedException {
    for (int i = 0; i < blows.size() && !deadline.hasPassed(); i++) {
      Event.Fault fault = strike(blows.get(i), anyWork);
      for (int tries = 1; tries < MAX_TRIES && isHarmlessMiss(fault); tries++) {
        fault = strike(blows.get(i), anyWork);
      }
      record(fault);
      if (fault.unhealed() != null) {
        return;
      }
    }
  }

  void record(Event.Fault fault) throws IOException {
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
  }

  static boolean isHarmlessMiss(Event.Fault fault) {
    return fault.evidence() == null && fault.unhealed() == null;
  }

  Event.Fault strike(PlannedFault blow, Target target) throws IOException, InterruptedException {
    if (blow.kind() == Kind.DISKS_LOST_IN_LOAD) {
      return wipeDisksDuringALoad(blow);
    }
    if (!blow.lasting()) {
      return strikeAnyone(blow, target, () -> {});
    }
    activeFaults.longAbsence().lockInterruptibly();
    try {
      return strikeAnyone(blow, target, () -> {});
    } finally {
      activeFaults.longAbsence().unlock();
    }
  }

  /** The blow's role loses its disk first. The pool heals before the other does. */
  private Event.Fault wipeDisksDuringALoad(PlannedFault blow)
      throws IOException, InterruptedException {
    int copies = new Random(blow.seed()).nextBoolean() ? 2 : 3;
    var load = new LongLoad(chaosContext, longLoads.incrementAndGet(), copies);
    load.begin(threads);
    long startMillis = System.currentTimeMillis();
    List<String> wiped = new ArrayList<>();
    String unhealed = null;
    for (Role role : List.of(blow.role(), blow.role() == Role.WORKER ? Role.KEEPER : Role.WORKER)) {
      if (unhealed == null) {
        Event.Fault wipe = strikeAnyone(blow.asWipeOf(role), anyWork, load::noteLostDisk);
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

  private Event.Fault strikeAnyone(PlannedFault blow, Target target, Runnable justBefore)
      throws IOException, InterruptedException {
    var random = new Random(blow.seed());
    var deadline = Deadline.after(VICTIM_PATIENCE);
    while (!deadline.hasPassed()) {
      // Roles are looked up first, because that takes longer than a phase may last.
      List<Victim> candidates = victims.of(blow);
      if (!candidates.isEmpty()) {
        Victim victim = candidates.get(random.nextInt(candidates.size()));
        Set<Phase> phases = target.await(blow.phase());
        if (victims.take(victim)) {
          justBefore.run();
          return strike(blow, target, victim, phases);
        }
      }
      Thread.sleep(POLL_MILLIS);
    }
    throw new UserError("nobody had the role " + blow.role() + ". Try more --nodes.");
  }

  private Event.Fault strike(PlannedFault blow, Target target, Victim victim, Set<Phase> phases)
      throws IOException, InterruptedException {
    List<Spell> untilLifted =
        clients.stream()
            .filter(client -> excuses(blow, victim, client))
            .map(client -> client.terminal().ownFault())
            .toList();
    List<Spell> untilHealed = new ArrayList<>(List.of(activeFaults.anyFault()));
    untilHealed.add(activeFaults.driverFaults().record(blow, victim.nodes()));
    if (blow.role().isPod()) {
      untilHealed.add(activeFaults.podAway(victim.nodes().get(0).pod()));
    }
    if (blow.role() == Role.PAIR) {
      untilHealed.add(activeFaults.pairAway(victim.nodes().stream().map(NodeSpec::id).toList()));
    }
    long startMillis = System.currentTimeMillis();
    untilLifted.forEach(Spell::begin);
    untilHealed.forEach(Spell::begin);
    var hold = new Hold(blow, target);
    Optional<String> evidence = new Strike(testbed, blow, victim, hold).inflict();
    hold.begin();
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
  private static boolean excuses(PlannedFault blow, Victim victim, Client client) {
    return blow.role() == Role.CLIENT
        && switch (blow.kind()) {
          case PARTITION, ONE_WAY, LARGE_PACKET_LOSS -> true;
          case KILL, PAUSE -> client.name().equals(victim.name());
          default -> false;
        };
  }
}
