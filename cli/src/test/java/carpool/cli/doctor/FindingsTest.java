package carpool.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.cli.report.Answers;
import carpool.metadata.spec.NodeSpec;
import carpool.node.checkup.FramePath;
import carpool.node.checkup.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FindingsTest {
  private static final long GIB = 1L << 30;

  private final List<NodeSpec> nodes = IntStream.range(0, 3).mapToObj(id -> node(id, id)).toList();
  private final List<Hop> hops = Hop.ring(nodes);
  private final List<Finding> findings = new ArrayList<>();

  @Test
  void soundMachinesPass() {
    new MachineFindings(answers(nodes, node -> sound()), findings::add).judge("b", 0, 0);

    assertThat(findings).isNotEmpty().allMatch(finding -> finding.level() == Finding.Level.OK);
  }

  @Test
  void eachFlawOfAMachineIsFoundAndPinnedOnIt() {
    Machine flawed =
        new Machine("old", "21.0.1", true, 1, GIB, "1", GIB, 9000, 212_992, 1024, 60_000);

    new MachineFindings(answers(nodes, node -> node.id() == 1 ? flawed : sound()), findings::add)
        .judge("b", 0, 0);

    assertThat(findings)
        .filteredOn(finding -> finding.nodes().equals(List.of("n1")) && !finding.advice().isEmpty())
        .extracting(Finding::check)
        .containsExactly("build", "java", "size", "buffers", "files", "clocks");
  }

  @Test
  void filesThatTheCatalogDoesNotListAreNamed() {
    new DiskFindings(findings::add).judgeUnknownBlobs(answers(nodes, n -> n.id() == 1 ? 7 : 0));

    assertThat(finding("unknown files").nodes()).containsExactly("n1");
    assertThat(finding("unknown files").found()).contains("7 in all");
  }

  @Test
  void aPathThatLosesFullFramesIsAProblem() {
    network().judgeFrames(framesWithFirst(new FramePath(1500, 1500)), true);

    assertThat(finding("mtu").level()).isEqualTo(Finding.Level.PROBLEM);
    assertThat(finding("mtu").found()).contains("9,000", "from n0 to n1", "1,500");
    assertThat(finding("multicast").level()).isEqualTo(Finding.Level.OK);
  }

  @Test
  void multicastNowhereIsAWarningSinceUnicastTakesOver() {
    network().judgeFrames(answers(hops, hop -> new FramePath(9000, 0)), true);

    assertThat(finding("multicast").level()).isEqualTo(Finding.Level.WARNING);
  }

  @Test
  void multicastOnSomePathsOnlyIsAProblem() {
    network().judgeFrames(framesWithFirst(new FramePath(9000, 0)), true);

    assertThat(finding("multicast").level()).isEqualTo(Finding.Level.PROBLEM);
    assertThat(finding("multicast").nodes()).containsExactly("n0", "n1");
  }

  @Test
  void pathsThatCarryNoMoreTogetherThanAloneShareALink() {
    Long rate =
        network()
            .judgeRate(
                answers(hops.subList(0, 1), hop -> 30_000_000L), answers(hops, hop -> 10_000_000L));

    assertThat(rate).isEqualTo(30_000_000);
    assertThat(finding("link").found()).contains("240 Mbit/s", "share one link");
  }

  @Test
  void aSampleOfALargePoolTakesNoHostTwice() {
    List<NodeSpec> many = IntStream.range(0, 600).mapToObj(id -> node(id, id % 6)).toList();

    assertThat(Doctor.sample(many, 6, new Random(1)))
        .extracting(NodeSpec::host)
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  private NetworkFindings network() {
    return new NetworkFindings(answers(nodes, node -> sound()), findings::add);
  }

  private Answers<Hop, FramePath> framesWithFirst(FramePath first) {
    return answers(hops, hop -> hop.equals(hops.get(0)) ? first : new FramePath(9000, 9000));
  }

  private Finding finding(String check) {
    return findings.stream()
        .filter(finding -> finding.check().equals(check))
        .findAny()
        .orElseThrow();
  }

  private static <K, V> Answers<K, V> answers(List<K> subjects, Function<K, V> result) {
    return Answers.together(subjects, result.andThen(CompletableFuture::completedFuture));
  }

  private static Machine sound() {
    return new Machine("b", "17.0.9", true, 4, 8 * GIB, "1", 99 * GIB, 9000, 8 << 20, 65_536, 0);
  }

  private static NodeSpec node(int id, int host) {
    return new NodeSpec(
        id, "n" + id, "mid", 0, "h" + host, "192.0.2." + host, 7400, 2, 4 * GIB, GIB, "/");
  }
}
