package carpool.cli.doctor;

import carpool.cli.report.Answers;
import carpool.cli.text.Progress;
import carpool.link.Calls;
import carpool.metadata.Pool;
import carpool.metadata.client.ServerCheck;
import carpool.metadata.spec.FailureDomains;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.checkup.CheckupClient;
import carpool.node.checkup.Machine;
import carpool.node.repair.ExposedFiles;
import carpool.node.store.StoreClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs the tests. Every node is asked about its machine; the tests that take time run on a sample,
 * so that a large pool is examined as quickly as a small one.
 */
public final class Doctor {
  private final Pool pool;
  private final CheckupClient checkup;
  private final StoreClient store;
  private final Progress progress;

  public Doctor(Pool pool, Calls calls, Progress progress) {
    this.pool = pool;
    this.checkup = new CheckupClient(calls);
    this.store = new StoreClient(calls);
    this.progress = progress;
  }

  /**
   * @param named the nodes to test; if there are none, a sample is drawn
   */
  public Diagnosis examine(List<NodeSpec> named, int sampleSize) throws IOException {
    PoolSpec spec = pool.spec();
    progress.update("asking " + spec.nodes().size() + " nodes about their machines");
    long askedAtMillis = System.currentTimeMillis();
    var machines = Answers.together(spec.nodes(), node -> checkup.machine(node.id()));
    List<Finding> findings = new ArrayList<>();
    new MachineFindings(machines, findings::add)
        .judge(Machine.ownBuild(), askedAtMillis, System.currentTimeMillis());

    progress.update("testing ZooKeeper");
    List<ServerCheck> servers = ServerCheck.ofAll(spec, pool.secret());
    new ZooKeeperFindings(spec, findings::add).judge(servers);
    if (!spec.racks().isEmpty()) {
      var racks = new RackFindings(spec, findings::add);
      racks.judgeDescription();
      if (spec.racks().size() > 1 && servers.stream().anyMatch(ServerCheck::serves)) {
        racks.judgeFiles(ExposedFiles.of(pool));
      }
    }

    Set<NodeSpec> answering = machines.results().keySet();
    List<NodeSpec> tested =
        named.isEmpty()
            ? sample(answering, sampleSize, new Random())
            : named.stream().filter(answering::contains).toList();
    progress.update("testing disks");
    var disks = new DiskFindings(findings::add);
    disks.judgeFolders(Answers.together(answering, node -> checkup.disks(node.id())));
    disks.judgeUnknownBlobs(Answers.together(answering, node -> checkup.unknownBlobs(node.id())));
    disks.judgeSpace(machines, Answers.together(answering, node -> store.stats(node.id())));
    // In turn, because nodes may share a disk.
    disks.judgeSpeed(Answers.inTurn(tested, node -> checkup.disk(node.id())));

    Long linkRate = testNetwork(Hop.ring(tested), new NetworkFindings(machines, findings::add));
    return new Diagnosis(tested.stream().map(NodeSpec::name).toList(), linkRate, findings);
  }

  /**
   * Takes the failure domains in turn, so that neighbours in the list are apart wherever they can
   * be.
   */
  static List<NodeSpec> sample(Collection<NodeSpec> nodes, int size, Random random) {
    List<NodeSpec> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    FailureDomains domains = FailureDomains.of(nodes);
    Map<String, Deque<NodeSpec>> byDomain = new LinkedHashMap<>();
    shuffled.forEach(
        n -> byDomain.computeIfAbsent(domains.domainOf(n), domain -> new ArrayDeque<>()).add(n));
    List<NodeSpec> sample = new ArrayList<>();
    while (sample.size() < nodes.size()) {
      byDomain.values().stream().map(Deque::poll).filter(Objects::nonNull).forEach(sample::add);
    }
    return sample.stream().limit(size).toList();
  }

  private Long testNetwork(List<Hop> hops, NetworkFindings findings) {
    if (hops.isEmpty()) {
      return null;
    }
    progress.update("testing multicast and the MTU");
    findings.judgeFrames(
        Answers.together(hops, hop -> checkup.frames(hop.from().id(), hop.to().id())),
        pool.spec().multicast());
    progress.update("testing the link's rate");
    Function<Hop, CompletableFuture<Long>> rate =
        hop -> checkup.bytesPerSecond(hop.from().id(), hop.to().id());
    // The test of all at once comes first, and leaves the daemons' code compiled for the other.
    Answers<Hop, Long> together = Answers.together(hops, rate);
    List<Hop> one = together.results().keySet().stream().limit(1).toList();
    return findings.judgeRate(Answers.inTurn(one, rate), together);
  }
}
