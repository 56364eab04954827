package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestPool;
import carpool.system.stranger.Survey;
import carpool.system.stranger.Survey.Kind;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An external ZooKeeper, and a rotation that was killed, are in pool's SecretRotationTest. */
class RotateSecretTest {
  @Test
  void theDataStaysAndTheOldSecretOpensNoSocket() {
    rotate("rotate-secret", "up", "--nodes", "3,0,0");
  }

  @Test
  void norDoesItOpenASocketOfSharedExecutors() {
    rotate("rotate-shared", "up", "--nodes", "3,0,0", "--share-executors");
  }

  private static void rotate(String name, Object... up) {
    try (var pool = new TestPool(name).withoutWarmJvms()) {
      pool.carpoolUnder(List.of("env", "DEPOTS_CURRENCY=NOK"), up).succeeds();
      pool.load(Parcels.table(pool.oracle(), "parcels", 20_000, 0), 2);
      Path job = pool.job("kept", Parcels.job("parcels"));
      pool.run(2, job);
      FileTree before = pool.reference("kept");
      String history = pool.carpool("history", "--json").succeeds().out();
      String token = pool.carpool("dashboard", "--token").succeeds().out();
      Path poolDir = pool.folder().root().resolve("pool");
      Path stolen = pool.folder().root().resolve("stolen");
      Outcome.ofShell("mkdir '%s' && cp -a '%s/secret' '%1$s'".formatted(stolen, poolDir))
          .succeeds();
      Path copy = pool.folder().root().resolve("copy");
      String copying = "mkdir '%s' && cd '%s' && cp -a pool.json home secret '%1$s'";
      Outcome.ofShell(copying.formatted(copy, poolDir)).succeeds();
      pool.carpool("rotate-secret", "--dir", copy).failsSaying("is a copy");

      pool.carpool("rotate-secret").succeeds();

      assertThat(pool.nodes())
          .allSatisfy(
              node ->
                  assertThat(
                          Outcome.ofShell(
                                  "grep -qz ^DEPOTS_CURRENCY=NOK /proc/%d/environ"
                                      .formatted(node.pgid()))
                              .status())
                      .isZero());
      var survey = new Survey(poolDir, stolen);
      survey.tryNewSockets();
      assertThat(survey.failures()).isEmpty();
      assertThat(survey.safe().values())
          .contains(Kind.MUTUAL_TLS, Kind.SPARK, Kind.FRAMES, Kind.HTTP);
      assertThat(pool.carpool("dashboard", "--token").succeeds().out()).isNotEqualTo(token);
      assertThat(pool.carpool("history", "--json").succeeds().out()).isEqualTo(history);
      pool.get("kept").assertIdenticalTo(before);
      pool.carpool("run", "--again", "--coding", 2, job).succeeds();
      pool.get("kept").assertIdenticalTo(before);
    }
  }
}
