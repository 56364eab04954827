package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.TestPool;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class UnknownHostNameTest {
  @Test
  void aPoolAndItsCommandsWorkOnAMachineWhoseNameDoesNotResolve() {
    try (var pool = new TestPool("unknown-host-name")) {
      // Java then looks names up in this file alone.
      Path hosts = pool.folder().write("hosts", "127.0.0.1 localhost\n");
      pool.export("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
      pool.up("--nodes", "0,2,0");

      Path rows = pool.folder().write("parcels.csv", "id\n1200\n34\n");
      assertThat(pool.carpool("load", "parcels", rows).succeeds().err())
          .doesNotContain("Exception");
      pool.carpool("run", pool.job("total", "SELECT sum(id) FROM parcels")).succeeds();

      assertThat(pool.carpool("show", "total").succeeds().out()).contains("1234");
    }
  }
}
