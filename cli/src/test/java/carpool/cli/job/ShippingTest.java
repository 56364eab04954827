package carpool.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.spec.StoredFile;
import carpool.node.TwoNodes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShippingTest {
  @Test
  void filesThatWereCollectedAfterTheSessionExpiredAreShippedAgain(@TempDir Path dir)
      throws Exception {
    Path script = Files.writeString(dir.resolve("util.py"), "print(1)");
    try (TwoNodes nodes = new TwoNodes(dir.resolve("pool"));
        Shipping shipping = new Shipping(nodes.pool)) {
      List<StoredFile> files = shipping.ship(List.of(script));
      Job job = new Job("job", "sql", "select 1").withFiles(files);
      nodes.expireSession();
      TwoNodes.await(() -> nodes.blobs().isEmpty());

      Night night = new Night("night", List.of(job), 0, true, false, 0);
      assertThat(shipping.submit(night, false, RestartOptions.NONE)).isTrue();

      assertThat(nodes.pool.journal().job("job").orElseThrow().job().files()).hasSize(1);
      assertThat(nodes.blobs()).hasSize(2).allSatisfy(it -> assertThat(it).hasContent("print(1)"));
    }
  }
}
