package carpool.dashboard;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import java.net.URI;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Who may see what, at which path. Nothing here changes the pool. */
final class Routes {
  private static final Pattern SPARK = Pattern.compile("/spark/(\\d{1,6})(/.*)");
  private static final String BEARER = "Bearer ";

  private final Token token;
  private final String cookieName;
  private final Supplier<List<URI>> sites;
  private final Supplier<Snapshot> snapshots;
  private final BiFunction<Integer, String, Reply> sparkPages;

  Routes(
      Token token,
      String poolId,
      Supplier<List<URI>> sites,
      Supplier<Snapshot> snapshots,
      BiFunction<Integer, String, Reply> sparkPages) {
    this.token = token;
    // Cookies know no ports, and one host may have several pools.
    this.cookieName = "carpool-" + poolId;
    this.sites = sites;
    this.snapshots = snapshots;
    this.sparkPages = sparkPages;
  }

  /**
   * May block for some seconds.
   *
   * @throws IllegalArgumentException if the request's URI is malformed
   */
  Reply answer(HttpRequest request) {
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    if (isSignInLink(uri)) {
      // Leaves the token out of the address bar, and so out of screenshots.
      String cookie = cookieName + "=" + token.text() + "; Path=/; HttpOnly; SameSite=Lax";
      return Reply.redirect("/").with("set-cookie", cookie);
    }
    if (!isSignedIn(request.headers())) {
      return Reply.text(401, "Run `carpool dashboard` for the link that signs you in.")
          .with("www-authenticate", "Bearer");
    }
    if (!request.method().equals(HttpMethod.GET)) {
      return Reply.text(405, "The dashboard only shows things.");
    }
    Matcher spark = SPARK.matcher(request.uri());
    if (spark.matches()) {
      return sparkPages.apply(Integer.valueOf(spark.group(1)), spark.group(2));
    }
    return switch (uri.path()) {
      case "/" -> Reply.of(200, "text/html", Page.live(snapshots.get(), mirrors()));
      case "/snapshot.json" -> Reply.of(200, "application/json", snapshots.get().toJson());
      case "/metrics" -> Reply.of(200, Metrics.CONTENT_TYPE, Metrics.of(snapshots.get()));
      default -> Reply.text(404, "There is no such page.");
    };
  }

  /** Does not block. If this is false, neither does {@link #answer}. */
  boolean hasToken(HttpRequest request) {
    try {
      return isSignedIn(request.headers()) || isSignInLink(new QueryStringDecoder(request.uri()));
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }

  private boolean isSignInLink(QueryStringDecoder uri) {
    return uri.parameters().getOrDefault("token", List.of()).stream().anyMatch(token::is);
  }

  private List<String> mirrors() {
    return sites.get().stream().map(token::signIn).toList();
  }

  private boolean isSignedIn(HttpHeaders headers) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    if (authorization.startsWith(BEARER)) {
      return token.is(authorization.substring(BEARER.length()));
    }
    return ServerCookieDecoder.LAX.decodeAll(headers.get(HttpHeaderNames.COOKIE, "")).stream()
        .anyMatch(cookie -> cookie.name().equals(cookieName) && token.is(cookie.value()));
  }
}
