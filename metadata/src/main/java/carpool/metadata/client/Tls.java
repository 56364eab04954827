package carpool.metadata.client;

import carpool.link.PoolSecret;
import java.util.function.BiConsumer;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * Mutual TLS for ZooKeeper. Both ends show the pool's one certificate and trust no other, so host
 * names prove nothing more and are not checked.
 */
public final class Tls {
  private Tls() {}

  static void configureClient(ZKClientConfig config, PoolSecret secret) {
    config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
    config.setProperty(
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    // BoringSSL, which calls load anyway. The JDK's would add 500 classes to every daemon.
    config.setProperty("zookeeper.ssl.sslProvider", "OPENSSL");
    configure("zookeeper.ssl.", secret, config::setProperty);
  }

  /** ZooKeeper's servers read these from system properties only, so a JVM serves one pool. */
  public static void configureServer(PoolSecret secret) {
    configure("zookeeper.ssl.", secret, System::setProperty);
    configure("zookeeper.ssl.quorum.", secret, System::setProperty);
  }

  private static void configure(String prefix, PoolSecret secret, BiConsumer<String, String> set) {
    set.accept(prefix + "keyStore.location", secret.keyStore().toString());
    set.accept(prefix + "keyStore.password", secret.keyStorePassword());
    set.accept(prefix + "keyStore.type", "PKCS12");
    set.accept(prefix + "trustStore.location", secret.certificate().toString());
    set.accept(prefix + "trustStore.type", "PEM");
    set.accept(prefix + "protocol", "TLSv1.3");
    set.accept(prefix + "enabledProtocols", "TLSv1.3");
    set.accept(prefix + "clientAuth", "need");
    // It would tell one member from another by its certificate. All members share the pool's one
    // identity, which names no host, so turn it on only if each gets its own. There is no gain to
    // measure. See journal/zookeeper.md.
    set.accept(prefix + "hostnameVerification", "false");
  }
}
