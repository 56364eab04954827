package carpool.link;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What a process must hold to be part of a pool: a random key, and one self-signed TLS identity
 * that all members share and that is the only one they trust. It is a folder that only its owner
 * reads.
 */
public final class PoolSecret {
  private static final String KEY_FILE = "pool.key";
  private static final String KEY_STORE_FILE = "pool.p12";
  private static final String CERTIFICATE_FILE = "pool.pem";
  private static final String ALIAS = "carpool";
  private static final String HMAC = "HmacSHA256";
  private static final int KEY_BYTES = 32;

  private final Path dir;
  private final byte[] key;

  private PoolSecret(Path dir, byte[] key) {
    this.dir = dir.toAbsolutePath();
    this.key = key;
  }

  /** Makes a new secret, durably, in place of any that the folder holds. */
  public static PoolSecret create(Path dir) throws IOException {
    Files.createDirectories(dir);
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx------"));
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    PoolSecret secret = new PoolSecret(dir, key);
    secret.createIdentity();
    secret.exportCertificate();
    seal(Files.write(dir.resolve(KEY_FILE), key));
    sync(dir);
    return secret;
  }

  public static PoolSecret load(Path dir) throws IOException {
    Path file = dir.resolve(KEY_FILE);
    if (Files.size(file) != KEY_BYTES) {
      throw new IOException(file + " is damaged: copy it again from another node of the pool");
    }
    return new PoolSecret(dir, Files.readAllBytes(file));
  }

  /** A 32-byte key for one purpose, which reveals nothing of the keys for others. */
  public byte[] derive(String purpose) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key, HMAC));
      return mac.doFinal(purpose.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }

  /** A PKCS12 file with the pool's key and certificate. */
  public Path keyStore() {
    return dir.resolve(KEY_STORE_FILE);
  }

  /** A PEM file with the certificate alone, for libraries that trust nothing in a key's entry. */
  public Path certificate() {
    return dir.resolve(CERTIFICATE_FILE);
  }

  public String keyStorePassword() {
    return HexFormat.of().formatHex(derive("key store"));
  }

  /** TLS that shows the pool's certificate and asks for none, so the server must check callers. */
  public SslContext forBrowsers() throws IOException {
    KeyStore.PrivateKeyEntry identity = identity();
    return SslContextBuilder.forServer(
            identity.getPrivateKey(), (X509Certificate) identity.getCertificate())
        .build();
  }

  KeyStore.PrivateKeyEntry identity() throws IOException {
    char[] password = keyStorePassword().toCharArray();
    try (InputStream in = Files.newInputStream(keyStore())) {
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(in, password);
      return (KeyStore.PrivateKeyEntry)
          store.getEntry(ALIAS, new KeyStore.PasswordProtection(password));
    } catch (GeneralSecurityException e) {
      throw new IOException(keyStore() + " is damaged: copy it again from another node", e);
    }
  }

  /** The JDK has no public API that makes a certificate, but it has keytool. */
  private void createIdentity() throws IOException {
    Files.deleteIfExists(keyStore());
    ProcessBuilder keytool =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
            // The password is 256 random bits, so stretching it would only slow every start.
            "-J-Dkeystore.pkcs12.keyPbeIterationCount=1",
            "-J-Dkeystore.pkcs12.certPbeIterationCount=1",
            "-J-Dkeystore.pkcs12.macIterationCount=1",
            "-J-XX:TieredStopAtLevel=1",
            "-genkeypair",
            "-alias",
            ALIAS,
            "-keyalg",
            "EC",
            "-groupname",
            "secp256r1",
            "-dname",
            "CN=carpool",
            // For Prometheus, which does not read the name above.
            "-ext",
            "san=dns:carpool",
            // Valid whatever a node's clock says.
            "-startdate",
            "1970/01/02",
            "-validity",
            "73000",
            "-storetype",
            "PKCS12",
            "-keystore",
            keyStore().toString(),
            // Any user can read a command line.
            "-storepass:env",
            "STORE_PASSWORD");
    keytool.environment().put("STORE_PASSWORD", keyStorePassword());
    Process process = keytool.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    try {
      if (process.waitFor() != 0) {
        throw new IOException("keytool could not make the pool's identity: " + output);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while making the pool's identity");
    }
    seal(keyStore());
  }

  private void exportCertificate() throws IOException {
    try {
      String encoded =
          Base64.getMimeEncoder().encodeToString(identity().getCertificate().getEncoded());
      seal(
          Files.writeString(
              certificate(),
              "-----BEGIN CERTIFICATE-----\n" + encoded + "\n-----END CERTIFICATE-----\n"));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encode the pool's certificate", e);
    }
  }

  private static void seal(Path file) throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    sync(file);
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
