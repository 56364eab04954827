package carpool.shuffle.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.shuffle.protocol.MapReport;
import org.junit.jupiter.api.Test;

class ReplicasTest {
  @Test
  void aResultThatIsLostTwiceMayComeOutAsItDidAtFirst() {
    Replicas replicas = new Replicas();
    replicas.add(0, report(1));
    replicas.accept();

    for (int version : new int[] {2, 1, 2}) {
      replicas.forgetNodes();
      replicas.add(version, report(version));

      assertThat(replicas.acceptAnother()).isTrue();
      assertThat(replicas.accepted().checksum).isEqualTo(report(version).checksum());
      assertThat(replicas.nodes()).containsExactly(version);
    }
  }

  private static MapReport report(int version) {
    return new MapReport(0, new Digest(0, version), new long[] {version});
  }
}
