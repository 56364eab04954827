package carpool.metadata.login;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.spec.X509EncodedKeySpec;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Bytes that only the holder of one private key can read. The sender's own key is made for this one
 * envelope and then forgotten, so no AES key is used twice, and the nonce can be constant.
 *
 * @param senderKey public, in X.509's encoding
 */
record Envelope(byte[] senderKey, byte[] encrypted) {
  private static final String CURVE = "X25519";
  private static final GCMParameterSpec NONCE = new GCMParameterSpec(128, new byte[12]);

  static KeyPair newKeys() throws GeneralSecurityException {
    return KeyPairGenerator.getInstance(CURVE).generateKeyPair();
  }

  static Envelope to(byte[] readerKey, byte[] content) throws GeneralSecurityException {
    KeyPair own = newKeys();
    byte[] encrypted = cipher(Cipher.ENCRYPT_MODE, own.getPrivate(), readerKey).doFinal(content);
    return new Envelope(own.getPublic().getEncoded(), encrypted);
  }

  byte[] open(PrivateKey reader) throws GeneralSecurityException {
    return cipher(Cipher.DECRYPT_MODE, reader, senderKey).doFinal(encrypted);
  }

  private static Cipher cipher(int mode, PrivateKey own, byte[] othersKey)
      throws GeneralSecurityException {
    KeyAgreement agreement = KeyAgreement.getInstance(CURVE);
    agreement.init(own);
    agreement.doPhase(
        KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(othersKey)), true);
    byte[] key = MessageDigest.getInstance("SHA-256").digest(agreement.generateSecret());
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(key, "AES"), NONCE);
    return cipher;
  }
}
