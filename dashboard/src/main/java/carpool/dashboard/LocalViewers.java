package carpool.dashboard;

import carpool.link.security.SameUser;
import carpool.link.security.SocketOwners;
import carpool.metadata.common.Variable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystems;
import java.nio.file.attribute.UserPrincipal;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The accounts that may use the token on the loopback address. Browsers and Prometheus send it
 * there without TLS, so any user who takes the port of a node that is down receives it. This makes
 * it worthless to them.
 *
 * @param accounts names or user ids
 */
public record LocalViewers(List<String> accounts) {
  public static final String REFUSAL =
      "This account may not see the dashboard. Name it in %s when you start the pool."
          .formatted(Variable.CARPOOL_DASHBOARD_USERS);

  public static LocalViewers ofThisProcess() throws IOException {
    List<String> accounts = new ArrayList<>(List.of("0", "" + SameUser.asThisProcess().uid()));
    String others = Variable.CARPOOL_DASHBOARD_USERS.value().orElse("prometheus");
    accounts.addAll(List.of(others.split("[,\\s]+")));
    return new LocalViewers(accounts);
  }

  /** May block briefly. */
  public boolean made(InetSocketAddress peer, InetSocketAddress server) {
    try {
      Optional<UserPrincipal> owner = find("" + SocketOwners.uidOf(peer, server));
      for (String account : accounts) {
        if (owner.isPresent() && find(account).equals(owner)) {
          return true;
        }
      }
      return false;
    } catch (IOException unknown) {
      return false;
    }
  }

  /** The JDK takes a number that is nobody's name for a user id. */
  private static Optional<UserPrincipal> find(String account) throws IOException {
    try {
      var names = FileSystems.getDefault().getUserPrincipalLookupService();
      return Optional.of(names.lookupPrincipalByName(account));
    } catch (UserPrincipalNotFoundException e) {
      return Optional.empty();
    }
  }
}
