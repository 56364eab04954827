package carpool.chaos.testbed;

import carpool.cli.host.Network;
import carpool.metadata.common.UserError;
import carpool.node.process.Jvm;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Hive's own metastore service, on the testbed's machine, which no fault touches. */
public record Metastore(Path folder) {
  private static final String HOST = Switch.address(Switch.MAX_PORTS);
  private static final int PORT = 9083;
  private static final long HEAP_BYTES = 256L << 20;
  private static final long POLL_MILLIS = 200;

  public String uri() {
    return "thrift://" + HOST + ":" + PORT;
  }

  public Path warehouse() {
    return folder.resolve("warehouse");
  }

  /** Returns once it listens. It ends when the {@link Testbed} is closed. */
  public void start() throws IOException, InterruptedException {
    Files.createDirectories(warehouse());
    List<String> arguments = new ArrayList<>(List.of("-p", "" + PORT));
    for (String setting :
        List.of(
            "datanucleus.schema.autoCreateAll=true",
            "datanucleus.connectionPoolingType=HikariCP",
            "hive.metastore.schema.verification=false",
            "hive.metastore.warehouse.dir=" + warehouse(),
            "hive.log.dir=" + folder,
            "hive.async.log.enabled=false")) {
      arguments.addAll(List.of("--hiveconf", setting));
    }
    String main = "org.apache.hadoop.hive.metastore.HiveMetaStore";
    Path printed = folder.resolve("printed");
    Process server =
        new ProcessBuilder(Jvm.installed().spark(main, HEAP_BYTES, arguments, folder))
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(printed.toFile())
            .start();
    while (!Network.listens(new InetSocketAddress(HOST, PORT))) {
      if (!server.isAlive()) {
        throw new UserError("the metastore did not start: " + Files.readString(printed));
      }
      Thread.sleep(POLL_MILLIS);
    }
  }
}
