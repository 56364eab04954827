package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A pool of six machines is told of its three racks, and then loses one with its disks. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@InjectsFaults
class LostRackTest {
  private static final int NODES = 6;
  private static final int ROWS = 60_000;
  private static final String ALL_TABLES =
      "(SELECT * FROM older UNION ALL SELECT * FROM plain UNION ALL SELECT * FROM mirrored)";

  private final TestPool pool = new TestPool("lost-rack");
  private final Map<String, FileTree> outputs = new TreeMap<>();

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  @Order(1)
  void racksAddedToTheFileAreNotIgnored() {
    pool.up("--pool", poolFile(false));
    pool.load(Parcels.table(pool.oracle(), "older", ROWS, 0), 2);
    Path mirrored = Parcels.table(pool.oracle(), "mirrored", ROWS + 16, 0);
    pool.carpool("load", "--code", "mirrored", "mirrored", mirrored).succeeds();
    runAndKeep("older");
    assertThat(partners()).containsEntry("n0", "n1");

    pool.carpool("up", "--pool", poolFile(true)).failsSaying("other racks", "carpool racks");
    assertThat(pool.carpool("racks", "--pool", poolFile(true)).succeeds().err())
        .contains("3 racks. It can lose any one of them.");

    assertThat(pool.nodes().stream().filter(TestNode::isKeeper).map(TestNode::rack))
        .containsExactly("rack0", "rack1", "rack2");
    Map<String, String> racks =
        pool.nodes().stream().collect(Collectors.toMap(TestNode::name, TestNode::rack));
    assertThat(partners())
        .hasSize(NODES)
        .allSatisfy(
            (node, partner) -> assertThat(racks.get(node)).isNotEqualTo(racks.get(partner)));
    JsonNode held = pool.carpool("tables", "mirrored", "--json").json().findValue("held_bytes");
    partners()
        .forEach(
            (node, partner) -> assertThat(held.required(node)).isEqualTo(held.required(partner)));
    pool.up("--pool", poolFile(true));
  }

  @Test
  @Order(2)
  void everyTableAndOutputOutlivesTheDriversRackAndJobsGoOn() {
    pool.load(Parcels.table(pool.oracle(), "plain", ROWS + 8, 0), 2);
    runAndKeep("plain");
    runAndKeep("mirrored");

    List<TestNode> nodes = pool.nodes();
    String rack = nodes.stream().filter(TestNode::runsDriver).findAny().orElseThrow().rack();
    List<TestNode> lost = nodes.stream().filter(node -> node.rack().equals(rack)).toList();
    lost.forEach(TestNode::kill);
    assertThat(lost).hasSize(2).allMatch(node -> !node.folder().resolve("blobs").files().isEmpty());
    lost.forEach(node -> node.folder().delete());

    outputs.forEach((job, before) -> pool.get(job).assertIdenticalTo(before));
    String query =
        "SELECT parcel % 100 AS bucket, count(*) AS n, sum(seal % 1000003) AS seals FROM "
            + ALL_TABLES
            + " GROUP BY 1";
    pool.carpool("run", pool.job("afterwards", query)).succeeds();
    pool.oracle().assertAnswers(pool.get("afterwards"), query);
    assertThat(pool.nodes())
        .allMatch(node -> node.state().equals("down") == node.rack().equals(rack));
  }

  private Map<String, String> partners() {
    return pool.nodes().stream()
        .collect(
            Collectors.toMap(TestNode::name, node -> node.json().required("partner").asText()));
  }

  /** The output has a file on every node. */
  private void runAndKeep(String table) {
    String query = "SELECT id, max(seal) OVER (PARTITION BY parcel) AS top FROM " + table;
    pool.carpool("run", "--conf", "spark.sql.shuffle.partitions=24", pool.job(table, query))
        .succeeds();
    FileTree output = pool.folder().resolve("before/" + table);
    pool.carpool("get", table, output.root()).succeeds();
    pool.oracle().assertAnswers(output, query);
    outputs.put(table, output);
  }

  /** The first two nodes, which both start with a ZooKeeper server, share a rack. */
  private Path poolFile(boolean withRacks) {
    String nodes =
        IntStream.range(0, NODES)
            .mapToObj(
                id ->
                    "[[nodes]]\nname = 'n%1$d'\nclass = 'small'\nhost = 'host%1$d'\n".formatted(id)
                        + (withRacks ? "rack = 'rack%d'\n".formatted(id / 2) : ""))
            .collect(Collectors.joining());
    return pool.folder()
        .write("pool.toml", "classes.small = { cores = 1, memory = '1g' }\n" + nodes);
  }
}
