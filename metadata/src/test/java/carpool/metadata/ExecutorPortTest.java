package carpool.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExecutorPortTest {
  @Test
  void anExecutorTakesTheSparePortOnlyWhileItsPredecessorHoldsTheUsualOne() throws IOException {
    String address = "127.9." + new Random().nextInt(250) + ".1";
    NodeSpec node = new NodeSpec(0, "n", "mid", 0, "host", address, 9400, 1, 1, 1, "/");

    try (var stuck = new ServerSocket(9408, 1, InetAddress.getByName(address))) {
      assertThat(node.freeExecutorBlocksPort()).isEqualTo(9405);
    }
    assertThat(node.freeExecutorBlocksPort()).isEqualTo(9408);
  }
}
