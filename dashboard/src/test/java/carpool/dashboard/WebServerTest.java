package carpool.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WebServerTest {
  private static final List<String> PATHS =
      List.of("", "snapshot.json", "metrics", "spark/3/jobs/?id=1");

  private final AtomicInteger snapshotsTaken = new AtomicInteger();
  private final HttpClient client = HttpClient.newHttpClient();

  @AutoClose
  private final TestSite site =
      new TestSite(
          () -> {
            snapshotsTaken.incrementAndGet();
            return Samples.larkspur();
          });

  WebServerTest() throws IOException {}

  @Test
  void aStrangerSeesNothingAndCostsThePoolNothing() throws Exception {
    for (String path : PATHS) {
      assertThat(send(request(path)).statusCode()).isEqualTo(401);
      assertThat(send(request(path).header("Authorization", "Bearer ")).statusCode())
          .isEqualTo(401);
      assertThat(send(request(path).header("Cookie", "carpool-pool=x")).statusCode())
          .isEqualTo(401);
    }
    assertThat(send(request("?token=sesam")).statusCode()).isEqualTo(401);
    assertThat(snapshotsTaken).hasValue(0);
  }

  /** Whoever listened on the port of a node that was down may have the token. */
  @Test
  void theTokenIsWorthlessToAnotherUserOfTheHost() throws Exception {
    String me = System.getProperty("user.name");
    try (var others = new TestSite(Samples::larkspur, new LocalViewers(List.of("54321", "?")));
        var shared = new TestSite(Samples::larkspur, new LocalViewers(List.of("?", me)))) {
      for (String path : List.of("", "?token=sesame", "snapshot.json", "metrics", "spark/3/")) {
        var request = HttpRequest.newBuilder().header("Authorization", "Bearer sesame");
        HttpResponse<String> refused = send(request.uri(URI.create(others.address + path)));
        assertThat(refused.statusCode()).isEqualTo(403);
        assertThat(refused.body()).contains("CARPOOL_DASHBOARD_USERS");
        assertThat(send(request.uri(URI.create(shared.address + path))).statusCode())
            .isLessThan(400);
      }
    }
  }

  @Test
  void theLinkGivesACookieThatOpensEveryPage() throws Exception {
    HttpResponse<String> signIn = send(request("?token=sesame"));
    String cookie = signIn.headers().firstValue("Set-Cookie").orElseThrow().split(";")[0];

    assertThat(signIn.headers().firstValue("Location")).hasValue("/");
    for (String path : PATHS) {
      assertThat(send(request(path).header("Cookie", cookie)).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void sparksPagesMayOnlyBeRead() throws Exception {
    var page = request("spark/3/jobs/?id=1").header("Authorization", "Bearer sesame");

    assertThat(send(page).body()).isEqualTo("3/jobs/?id=1\n");
    assertThat(send(page.POST(HttpRequest.BodyPublishers.noBody())).statusCode()).isEqualTo(405);
  }

  @Test
  void idleConnectionsMakeRoomForThoseWithTheToken() throws Exception {
    List<Socket> idle = new ArrayList<>();
    try {
      while (idle.size() < 600) {
        idle.add(new Socket(site.address.getHost(), site.address.getPort()));
      }
      var metrics = request("metrics").header("Authorization", "Bearer sesame");

      assertThat(send(metrics).statusCode()).isEqualTo(200);
      idle.get(0).setSoTimeout(1000);
      assertThat(idle.get(0).getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(site.address + path));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
