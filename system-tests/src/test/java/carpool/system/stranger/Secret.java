package carpool.system.stranger;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** A pool's secret folder, read without any of Carpool's code. */
record Secret(Path folder) {
  byte[] derive(String purpose) throws IOException, GeneralSecurityException {
    return hmac(
        Files.readAllBytes(folder.resolve("pool.key")), purpose.getBytes(StandardCharsets.UTF_8));
  }

  String deriveHex(String purpose) throws IOException, GeneralSecurityException {
    return HexFormat.of().formatHex(derive(purpose));
  }

  KeyStore.PrivateKeyEntry identity() throws IOException, GeneralSecurityException {
    char[] password = deriveHex("key store").toCharArray();
    return (KeyStore.PrivateKeyEntry)
        KeyStore.getInstance(folder.resolve("pool.p12").toFile(), password)
            .getEntry("carpool", new KeyStore.PasswordProtection(password));
  }

  static byte[] hmac(byte[] key, byte[] message) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    return mac.doFinal(message);
  }

  /** AES-GCM with a nonce of zeros, so each key must be used only once. */
  static byte[] seal(byte[] key, byte[] header, byte[] body) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(key, "AES"),
        new GCMParameterSpec(128, new byte[12]));
    cipher.updateAAD(header);
    return cipher.doFinal(body);
  }
}
