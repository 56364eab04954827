package carpool.node;

import carpool.coding.Layout;
import carpool.link.PoolSecret;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.client.Uploader;
import carpool.node.daemon.Node;
import carpool.node.store.Timeouts;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Runs a pool of one node for a moment, so that the build can archive the classes that a daemon
 * needs. All daemons of a host then share one copy of them, and start in less time.
 */
public final class ClassTour {
  private static final int PORT = 21_400;
  private static final long GIB = 1L << 30;

  private ClassTour() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("carpool-tour");
    try {
      // An address of its own, so that it meets no pool and no other build.
      ThreadLocalRandom random = ThreadLocalRandom.current();
      String address = "127.254." + random.nextInt(250) + "." + random.nextInt(1, 250);
      NodeSpec self =
          new NodeSpec(0, "tour", "small", 0, "here", address, PORT, 1, GIB, GIB, dir + "/node");
      new PoolSpec("tour", List.of(self), List.of(0), null, "239.255.0.1", PORT, false).write(dir);
      PoolSecret.create(PoolSpec.secretDir(dir));
      try (Node node = Node.serve(dir, 0, Timeouts.DEFAULT)) {
        Pool pool = node.join();
        node.candidacy().stand();
        storeTable(pool, self);
        try (Pool reader = Pool.connect(dir)) {
          reader.holdings().inventoryOf(0);
        }
      }
    } finally {
      Folders.delete(dir);
    }
    System.exit(0);
  }

  private static void storeTable(Pool pool, NodeSpec self) {
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk = uploader.upload("chunk", new byte[1], 1, List.of(self.id()));
      Segment segment =
          new Segment("s", Layout.complete(List.of(self.member()), 1), List.of(chunk));
      pool.catalog().commit(new Table("tour", "{}", List.of(segment)), uploader.lease());
    }
  }
}
