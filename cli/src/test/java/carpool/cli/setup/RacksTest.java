package carpool.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.pool.Json;
import carpool.pool.NodeSpec;
import carpool.pool.PoolSpec;
import carpool.pool.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Racks in the pool file, and in {@code add} and {@code replace}. */
class RacksTest {
  @TempDir Path dir;

  @Test
  void theFailureDomainIsTheRackOnlyWhereThereAreSeveral() throws IOException {
    assertThat(domains(pool("h1 a", "h2 a", "h3 b"))).containsExactly("a", "a", "b");
    assertThat(domains(pool("h1 a", "h2 a", "h2 a"))).containsExactly("h1", "h2", "h2");
    assertThat(domains(pool("h1", "h2"))).containsExactly("h1", "h2");
  }

  @Test
  void racksAreSavedAndAPoolWithoutThemIsSavedAsBefore() throws IOException {
    PoolSpec racked = pool("h1 a", "h2 b");
    PoolSpec plain = pool("h1", "h2");

    assertThat(Json.fromBytes(Json.toBytes(racked), PoolSpec.class)).isEqualTo(racked);
    assertThat(Json.fromBytes(Json.toBytes(plain), PoolSpec.class)).isEqualTo(plain);
    assertThat(Json.pretty(plain.nodes().get(0))).doesNotContain("\"rack\"");
  }

  @Test
  void racksThatCannotBeTrueAreRefused() {
    assertThatThrownBy(() -> pool("h1 a", "h2"))
        .isInstanceOf(UserError.class)
        .hasMessageContainingAll("pool.toml", "every node a rack, or none", "n1 has no rack");
    assertThatThrownBy(() -> pool("h1 a", "h1 b"))
        .hasMessageContaining("the host h1 cannot be in two racks");
    assertThatThrownBy(() -> pool("h1 a", "h2 b/c")).hasMessageContaining("not 'b/c'");
  }

  @Test
  void aNewNodeNeedsARackUnlessItsMachineHasOne() throws IOException {
    PoolSpec pool = pool("h1 a", "h2 b");

    assertThat(join(pool, "h3", "c").rack()).isEqualTo("c");
    assertThat(join(pool, "h2", null).rack()).isEqualTo("b");
    assertThatThrownBy(() -> join(pool, "h3", null)).hasMessageContaining("--rack");
    assertThatThrownBy(() -> join(pool, "h2", "a")).hasMessageContaining("two racks");
    assertThatThrownBy(() -> join(pool("h1", "h2"), "h3", "a")).hasMessageContaining("no racks");
  }

  private NodeSpec join(PoolSpec pool, String host, String rack) {
    return new NewNode("new", null, null, null, null, "192.0.2.99", null, host, rack, null, null)
        .toSpec(pool, Optional.empty(), dir);
  }

  private static List<String> domains(PoolSpec pool) {
    return pool.nodes().stream().map(node -> pool.failureDomain(node.id())).toList();
  }

  private PoolSpec pool(String... nodes) throws IOException {
    return request("", nodes).toSpec(dir, new Random(1));
  }

  /** Each node is given as its host, and then its rack if it has one. */
  private PoolRequest request(String settings, String... nodes) throws IOException {
    StringBuilder toml = new StringBuilder(settings + "\nclasses.c.cores = 1\n");
    for (int i = 0; i < nodes.length; i++) {
      String[] place = nodes[i].split(" ");
      toml.append(
          "[[nodes]]\nname = 'n%d'\nclass = 'c'\naddress = '192.0.2.%d'\nhost = '%s'\n%s\n"
              .formatted(i, i + 1, place[0], place.length > 1 ? "rack = '" + place[1] + "'" : ""));
    }
    return PoolFile.read(Files.writeString(dir.resolve("pool.toml"), toml));
  }
}
