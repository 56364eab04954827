package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Programs run beside the driver, and a drain of its node must not end them. */
@InjectsFaults
class DrainedDriverTest {
  /** The large node gets the driver. It is alone in its rack, so its drain leaves one rack. */
  private static final String POOL =
      """
      classes.small = { cores = 1, memory = '1g' }
      classes.mid = { cores = 2, memory = '2g' }
      nodes = [
        { name = 'a', class = 'small', host = 'a', rack = 'kept' },
        { name = 'b', class = 'small', host = 'b', rack = 'kept' },
        { name = 'c', class = 'small', host = 'c', rack = 'kept' },
        { name = 'leaver', class = 'mid', host = 'd', rack = 'given-up' },
      ]
      """;

  private final TestPool pool = new TestPool("drained-driver");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void programsThatBeginBeforeAndDuringTheDrainBothComplete() {
    pool.up("--pool", pool.folder().write("pool.toml", POOL));
    while (!driver().name().equals("leaver")) {
      driver().kill();
      pool.carpool("up").succeeds();
    }

    Outcome refused = pool.carpool("drain", "leaver");
    assertThat(refused.err()).contains("all copies would be in one rack");

    var first = run("first");
    Meanwhile.await("the first program", () -> first.isDone() || hasBegun("first"));
    var drain = inBackground("drain", "--give-up-rack", "leaver");
    Meanwhile.await("the drain to begin", () -> drain.isDone() || statusHas("draining"));
    assertThat(drain.getNow(null)).as("the drain, which must wait for the first program").isNull();
    var second = run("second");
    Meanwhile.await(
        "the second program to reach the driver",
        () -> second.isDone() || pool.carpool("logs", "second").out().contains("started in pod"));

    release("first");
    first.join().succeeds();
    Meanwhile.await("the second program", () -> second.isDone() || hasBegun("second"));
    assertThat(pool.nodes()).noneMatch(node -> node.runsDriver() && node.name().equals("leaver"));
    release("second");
    second.join().succeeds();
    drain.join().succeeds();
  }

  private TestNode driver() {
    return pool.nodes().stream().filter(TestNode::runsDriver).findAny().orElseThrow();
  }

  private boolean statusHas(String text) {
    return pool.carpool("status").out().contains(text);
  }

  private CompletableFuture<Outcome> run(String name) {
    String script =
        """
        import os, time
        open("%s", "w").close()
        while not os.path.exists("%s"):
            time.sleep(0.1)
        """
            .formatted(file(name + ".begun"), file(name + ".released"));
    return inBackground("run", pool.folder().write(name + ".py", script));
  }

  private CompletableFuture<Outcome> inBackground(Object... arguments) {
    return CompletableFuture.supplyAsync(
        () -> pool.carpool(arguments), task -> new Thread(task).start());
  }

  private boolean hasBegun(String name) {
    return Files.exists(file(name + ".begun"));
  }

  private void release(String name) {
    pool.folder().write(name + ".released", "");
  }

  private Path file(String name) {
    return pool.folder().root().resolve(name);
  }
}
