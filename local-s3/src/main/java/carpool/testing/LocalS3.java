package carpool.testing;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An S3 server (S3Proxy) on the loopback address, with one empty bucket that it keeps in memory.
 * The server is a child process, and ends when this object is closed or this JVM ends.
 */
public final class LocalS3 implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** Runs its arguments until its standard input is closed. */
  private static final String UNTIL_INPUT_ENDS = "\"$@\" & read -r _; kill -9 $!";

  private static final Pattern CLIENT_JARS =
      Pattern.compile("/(hadoop-aws|software/amazon|httpcomponents|reactivestreams)/");

  /** Keeps the port from all who ask for any free one. The server, which names it, can listen. */
  private final Socket reservation = new Socket();

  private final Path folder;
  private final String endpoint;
  private final String bucket;
  private final Process server;

  /**
   * @param folder for the server's jar and log, and for the clients' buffers
   */
  public LocalS3(Path folder) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    System.setProperty("aws.disableEc2Metadata", "true");
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    int port = reservation.getLocalPort();
    endpoint = "http://127.0.0.1:" + port;
    // Hadoop caches a client for each bucket's name, so two servers must not share a name.
    bucket = "lake-" + port;
    server = start();
    createBucket();
  }

  /** The bucket's root, such as {@code s3a://lake-40123}. */
  public String root() {
    return "s3a://" + bucket;
  }

  /**
   * The Hadoop settings for this server. With fixed credentials and a region, the client contacts
   * no other host.
   */
  public Map<String, String> hadoopSettings() {
    return Map.of(
        "fs.s3a.endpoint", endpoint,
        "fs.s3a.endpoint.region", "us-east-1",
        "fs.s3a.path.style.access", "true",
        "fs.s3a.connection.ssl.enabled", "false",
        "fs.s3a.aws.credentials.provider", "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider",
        "fs.s3a.access.key", "test",
        "fs.s3a.secret.key", "testtesttest",
        "fs.s3a.buffer.dir", folder.resolve("buffers").toString());
  }

  /** Writes {@link #hadoopSettings} to a folder that {@code HADOOP_CONF_DIR} can name. */
  public Path writeHadoopConfDir() throws IOException {
    String property = "<property><name>%s</name><value>%s</value></property>";
    String xml =
        hadoopSettings().entrySet().stream()
            .map(setting -> property.formatted(setting.getKey(), setting.getValue()))
            .collect(Collectors.joining("\n", "<configuration>\n", "\n</configuration>\n"));
    Path conf = Files.createDirectories(folder.resolve("conf"));
    Files.writeString(conf.resolve("core-site.xml"), xml);
    return conf;
  }

  /** The jars of Hadoop's client that Spark lacks, as a value for {@code CARPOOL_CLASSPATH}. */
  public static String clientClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(":"))
        .filter(CLIENT_JARS.asPredicate())
        .collect(Collectors.joining(":"));
  }

  @Override
  public void close() throws IOException {
    server.getOutputStream().close();
    server.onExit().join();
    reservation.close();
  }

  private Process start() throws IOException {
    Path jar = folder.resolve("s3proxy.jar");
    try (InputStream resource = LocalS3.class.getResourceAsStream("/s3proxy.jar")) {
      Files.copy(resource, jar);
    }
    String settings =
        """
        s3proxy.endpoint=%s
        s3proxy.authorization=none
        s3proxy.ignore-unknown-headers=true
        jclouds.provider=transient
        jclouds.identity=test
        jclouds.credential=test
        """;
    Path file = Files.writeString(folder.resolve("s3proxy.conf"), settings.formatted(endpoint));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command = new ProcessBuilder("sh", "-c", UNTIL_INPUT_ENDS, "sh", java);
    command.command().addAll(List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.command().addAll(List.of("-jar", jar.toString(), "--properties", file.toString()));
    return command.redirectErrorStream(true).redirectOutput(log().toFile()).start();
  }

  private void createBucket() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (true) {
      try {
        var url = URI.create(endpoint + "/" + bucket).toURL();
        var request = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        request.setRequestMethod("PUT");
        request.getInputStream().close();
        return;
      } catch (IOException e) {
        if (Instant.now().isAfter(deadline)) {
          close();
          throw new IOException("the S3 server did not start:\n" + Files.readString(log()), e);
        }
        Thread.sleep(100);
      }
    }
  }

  private Path log() {
    return folder.resolve("s3proxy.log");
  }
}
