package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.Python;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real Hive metastore service, in a process of its own, from the jars that come with PySpark. */
public final class ThriftMetastore implements AutoCloseable {
  private static final Path MAIN =
      Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/MetastoreService.java");

  /** Keeps the port from whoever asks for any free one. The server may still listen there. */
  private final Socket reservation = new Socket();

  private final int port;
  private final Process process;

  /** Returns once it listens. */
  public ThriftMetastore(FileTree folder, String warehouse)
      throws IOException, InterruptedException {
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(0));
    port = reservation.getLocalPort();
    Path log = folder.write("metastore.log", "");
    process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-Ddatanucleus.schema.autoCreateAll=true",
                "-Ddatanucleus.connectionPoolingType=HikariCP",
                "-Dhive.metastore.schema.verification=false",
                "-Dhive.metastore.warehouse.dir=" + warehouse,
                "-Dhive.log.dir=.",
                "-Dhive.async.log.enabled=false",
                "-cp",
                Python.sparkHome() + "/jars/*",
                MAIN.toString(),
                "-p",
                String.valueOf(port))
            .directory(folder.root().toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    while (!listens()) {
      assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
      Thread.sleep(200);
    }
  }

  public String uri() {
    return "thrift://127.0.0.1:" + port;
  }

  /** The options of {@code run} or {@code spark-submit} that name it. */
  public Object[] options() {
    return new Object[] {"--conf", "spark.hadoop.hive.metastore.uris=" + uri()};
  }

  /** The text of a {@code hive-site.xml} that names it. */
  public String hiveSite() {
    return """
        <configuration>
          <property><name>hive.metastore.uris</name><value>%s</value></property>
        </configuration>
        """
        .formatted(uri());
  }

  public long pid() {
    return process.pid();
  }

  @Override
  public void close() {
    try (reservation) {
      process.destroyForcibly().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean listens() {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
