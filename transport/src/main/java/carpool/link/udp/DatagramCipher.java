package carpool.link.udp;

import carpool.link.Header;
import carpool.link.MalformedException;
import carpool.link.PoolSecret;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-256-GCM for the datagrams of one session. Each session has its own key, so sequence numbers
 * can start from zero after a restart without a nonce being used twice. Not thread-safe.
 */
final class DatagramCipher {
  static final int TAG_BYTES = 16;

  private static final int NONCE_BYTES = 12;

  private final SecretKeySpec key;
  private final Cipher cipher;

  DatagramCipher(PoolSecret secret, long session) {
    key = new SecretKeySpec(secret.derive("datagrams of session " + session), "AES");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  /** The whole datagram: header, encrypted body, tag. */
  byte[] seal(Header header, byte[] body) {
    byte[] clear = header.toBytes();
    byte[] datagram = Arrays.copyOf(clear, clear.length + body.length + TAG_BYTES);
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, nonce(header.sequence()));
      cipher.updateAAD(clear);
      cipher.doFinal(body, 0, body.length, datagram, clear.length);
      return datagram;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt", e);
    }
  }

  /**
   * The body of a datagram.
   *
   * @throws MalformedException if it was changed, or sealed without the secret
   */
  byte[] open(long sequence, byte[] datagram, int headerBytes, int length) {
    if (length - headerBytes < TAG_BYTES) {
      throw new MalformedException("a datagram has no tag");
    }
    try {
      cipher.init(Cipher.DECRYPT_MODE, key, nonce(sequence));
      cipher.updateAAD(datagram, 0, headerBytes);
      return cipher.doFinal(datagram, headerBytes, length - headerBytes);
    } catch (AEADBadTagException e) {
      throw new MalformedException("a datagram is not authentic", e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot decrypt", e);
    }
  }

  private static GCMParameterSpec nonce(long sequence) {
    return new GCMParameterSpec(
        8 * TAG_BYTES, ByteBuffer.allocate(NONCE_BYTES).putLong(sequence).array());
  }
}
