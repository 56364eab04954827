package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** What an operator sees, from the host's network, of a pool on a link of its own. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@InjectsFaults
class DashboardTest {
  private final TestPool pool = new TestPool("dashboard");
  private URI address;
  private String token;
  private JsonNode report;

  @BeforeAll
  void runANightWithOneBadJob() {
    pool.up("--nodes", "4,0,0", "--share-executors");
    pool.load(Parcels.table(pool.oracle(), "parcels", 400_000, 0), 2);
    var good = pool.job("good", Parcels.job("parcels"));
    var bad = pool.job("bad", "SELECT raise_error('no ' || id) AS never FROM parcels");
    assertThat(pool.carpool("run", "--coding", 2, good, bad).status()).isNotZero();
    report = pool.carpool("report", "--json").json();
    token = pool.carpool("dashboard", "--token").succeeds().out().strip();
    address = URI.create(pool.carpool("dashboard").succeeds().out().strip());
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void theNightAndItsBytesAreThoseOfTheReport() {
    JsonNode snapshot = snapshot();

    assertThat(snapshot.get("jobs").findValuesAsText("state"))
        .containsExactlyInAnyOrder("complete", "failed");
    assertThat(sum(snapshot.get("jobs"), "measured_bytes"))
        .isEqualTo(report.get("shuffle_bytes").asLong());
    assertThat(sum(snapshot.get("nodes"), "frames"))
        .isPositive()
        .isCloseTo(report.get("frame_bytes").asLong(), withinPercentage(1));
    assertThat(get("/metrics", token).body()).contains("carpool_night_jobs{state=\"failed\"} 1");
    assertThat(pool.carpool("report", "--html").succeeds().out())
        .contains("\"name\":\"good\"")
        .doesNotContain(token);
  }

  @Test
  void sparksOwnPagesNameTheJobAndNeedTheToken() {
    assertThat(get("/spark/0/jobs/", token).body())
        .contains("job=good", "href=\"/spark/0/stages/\"");
    assertThat(get("/spark/0/jobs/", "guess").statusCode()).isEqualTo(401);
  }

  @Test
  void sparksOwnPagesDoNotGiveAwayItsSecret() {
    assertThat(get("/spark/0/api/v1/applications/carpool/environment", token).body())
        .containsPattern("\"spark.authenticate.secret\", \"\\*+\\(redacted\\)\"")
        .doesNotContainPattern("[0-9a-f]{64}");
  }

  @Test
  void aFailedTaskIsLoggedWithItsJobNodeAndBatch() {
    assertThat(pool.folder().resolve("pool").files())
        .filteredOn(file -> file.endsWith("driver.log"))
        .anySatisfy(
            log ->
                assertThat(Files.readString(log))
                    .containsPattern("job=bad .* node=small\\d batch=small\\d\\+small\\d"));
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void theLastKeeperStillShowsTheNodesWhenTheOthersAreDeadOrPaused() {
    List<TestNode> keepers = pool.nodes().stream().filter(TestNode::isKeeper).toList();

    keepers.get(0).kill();
    address = URI.create(pool.carpool("dashboard").succeeds().out().strip());
    Meanwhile.await("the death to show", () -> health(snapshot(), keepers.get(0)).equals("DOWN"));
    keepers.get(2).pause();
    Meanwhile.await("the lost quorum to show", () -> !snapshot().get("quorum").asBoolean());

    JsonNode snapshot = snapshot();
    assertThat(keepers).map(node -> health(snapshot, node)).containsExactly("DOWN", "UP", "DOWN");
    assertThat(snapshot.get("jobs")).hasSize(2);
  }

  private static String health(JsonNode snapshot, TestNode node) {
    return snapshot
        .get("nodes")
        .valueStream()
        .filter(shown -> shown.get("name").asText().equals(node.name()))
        .findAny()
        .orElseThrow()
        .get("health")
        .asText();
  }

  private static long sum(JsonNode json, String field) {
    return json.findValues(field).stream().mapToLong(JsonNode::asLong).sum();
  }

  private JsonNode snapshot() {
    return Unchecked.call(() -> new ObjectMapper().readTree(get("/snapshot.json", token).body()));
  }

  private HttpResponse<String> get(String path, String shownToken) {
    var request =
        HttpRequest.newBuilder(address.resolve(path))
            .header("Authorization", "Bearer " + shownToken);
    return Unchecked.call(
        () ->
            HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString()));
  }
}
