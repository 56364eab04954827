package carpool.system;

import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** A drain that lingered would finish a later one, without waiting for the jobs begun between. */
class CancelledDrainTest {
  private final TestPool pool = new TestPool("cancelled-drain");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aDrainThatIsWaitingForAProgramEndsWhenItIsCalledOff() {
    pool.up("--nodes", "4,0,0");
    String leaver =
        pool.nodes().stream().filter(node -> !node.isKeeper()).findAny().orElseThrow().name();
    Path hold = pool.folder().write("hold", "");
    Path script =
        pool.folder()
            .write(
                "held.py",
                """
                import os, time
                with open("%1$s", "w") as hold:
                    hold.write("begun")
                while os.path.exists("%1$s"):
                    time.sleep(0.1)
                """
                    .formatted(hold));
    var program = inBackground(() -> pool.carpool("run", script));
    Meanwhile.await("the program", () -> program.isDone() || has(hold, "begun"));

    Path log = pool.folder().write("drain.log", "");
    var teeing = List.of("bash", "-o", "pipefail", "-c", "\"$@\" 2>&1 | tee \"$0\" >&2", "" + log);
    var drain = inBackground(() -> pool.carpoolUnder(teeing, "drain", leaver));
    Meanwhile.await("the drain to wait", () -> drain.isDone() || has(log, "waiting for jobs"));
    pool.carpool("drain", "--cancel", leaver).succeeds();

    drain.join().failsSaying("called off");
    Unchecked.call(() -> Files.deleteIfExists(hold));
    program.join().succeeds();
  }

  private static boolean has(Path file, String text) {
    return Unchecked.call(() -> Files.readString(file)).contains(text);
  }

  private static CompletableFuture<Outcome> inBackground(Supplier<Outcome> command) {
    return CompletableFuture.supplyAsync(command, task -> new Thread(task).start());
  }
}
