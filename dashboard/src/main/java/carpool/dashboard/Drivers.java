package carpool.dashboard;

import carpool.link.CallServer;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.metadata.common.Json;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.spec.SparkSite;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The dashboard's calls to the pods' drivers, and the drivers' side of them. A request is the pod,
 * then a path in Spark's UI, or an empty one for the pod's {@link DriverView}.
 */
public final class Drivers implements Closeable {
  /** A driver's side. Its methods may block briefly. */
  public interface Lookout {
    CompletableFuture<DriverView> view(int pod);

    /**
     * @param prefix under which the browser sees the UI
     * @param path from the UI's root, with its query
     */
    Reply sparkPage(String prefix, String path);
  }

  private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final TcpCalls calls;

  public Drivers(PoolSecret secret, InetAddress bindOrNull) {
    calls = new TcpCalls(secret, bindOrNull, addresses::get);
  }

  /** Answers for the driver that is published under that URL. */
  public static CallServer serve(PoolSecret secret, String driverUrl, Lookout lookout)
      throws IOException {
    return CallServer.tcp(secret, address(driverUrl), request -> answer(request, lookout));
  }

  static String sparkPrefix(int pod) {
    return "/spark/" + pod;
  }

  public CompletableFuture<DriverView> view(int pod, DriverAddress driver) {
    return ask(pod, driver, "").thenApply(json -> Json.fromBytes(json, DriverView.class));
  }

  CompletableFuture<Reply> sparkPage(int pod, DriverAddress driver, String path) {
    return ask(pod, driver, path).thenApply(json -> Json.fromBytes(json, Reply.class));
  }

  @Override
  public void close() {
    calls.close();
  }

  /** A pod's connection fails when its driver ends, and the next call opens one to the new. */
  private CompletableFuture<byte[]> ask(int pod, DriverAddress driver, String path) {
    addresses.put(pod, address(driver.url()));
    return calls.call(pod, new WireWriter().varint(pod).string(path).toBytes(), new Meter());
  }

  private static CompletableFuture<byte[]> answer(byte[] request, Lookout lookout) {
    WireReader in = new WireReader(request);
    int pod = in.varint32();
    String path = in.string();
    return path.isEmpty()
        ? lookout.view(pod).thenApply(Json::toBytes)
        : CompletableFuture.completedFuture(
            Json.toBytes(lookout.sparkPage(sparkPrefix(pod), path)));
  }

  private static InetSocketAddress address(String driverUrl) {
    URI url = URI.create(driverUrl);
    return new InetSocketAddress(url.getHost(), SparkSite.lookoutPort(url.getPort()));
  }
}
