package carpool.dashboard;

import carpool.link.PoolSecret;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * What a browser or Prometheus shows to be let in. It is derived from the pool's secret, and gives
 * no more than the right to look.
 */
public record Token(String text) {
  public static Token of(PoolSecret secret) {
    return new Token(HexFormat.of().formatHex(secret.derive("dashboard"), 0, 16));
  }

  /** Takes the same time however much of it is right. */
  public boolean is(String shown) {
    return shown != null
        && MessageDigest.isEqual(
            text.getBytes(StandardCharsets.UTF_8), shown.getBytes(StandardCharsets.UTF_8));
  }

  /** The link that signs a browser in to the dashboard at that address. */
  public String signIn(URI address) {
    return address + "?token=" + text;
  }
}
