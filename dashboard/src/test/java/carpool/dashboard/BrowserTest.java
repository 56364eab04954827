package carpool.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the page in Chromium, if it is installed, and leaves screenshots in {@code target}. */
class BrowserTest {
  private static final Snapshot LARKSPUR = Samples.larkspur();

  @TempDir private Path folder;

  @Test
  void aSavedNightOf600NodesNeedsNothingButItsFile() throws Exception {
    Path file = Files.writeString(folder.resolve("night.html"), Page.saved(LARKSPUR));

    String shown = show(file.toUri().toString(), "saved");

    assertThat(shown)
        .contains(
            "<h1>On time; 1&nbsp;failed, 1&nbsp;cancelled</h1>",
            "599 of 600",
            "<b>mid99</b> in pod 19 is down")
        .contains(
            "scans to files: longest task 1 min 35 s, median 2.5 s",
            "It split the hot keys of the join on hub")
        .contains("failed: &lt;/script&gt;&lt;img")
        .doesNotContain("NaN", "undefined", "null", "href=");
    assertThat(count(shown, "class=\"node ")).isEqualTo(600);
    assertThat(count(shown, "class=\"node lagging")).isEqualTo(2);
    assertThat(count(shown, " of 40 up")).isEqualTo(15);
    assertThat(shown).contains("<b>rack9</b><small>39 of 40 up");
    assertThat(count(shown, "class=\"row job ")).isEqualTo(40);
  }

  @Test
  void theLinkSignsInAndThePageKeepsItselfFresh() throws Exception {
    var link = new Snapshot.Link(0, 1, List.of());
    var idle =
        new Snapshot("pool", 0, true, null, List.of(), link, List.of(), List.of(), List.of());
    var next = new AtomicReference<>(idle);

    try (var site = new TestSite(() -> next.getAndSet(LARKSPUR))) {
      assertThat(show(TestSite.TOKEN.signIn(site.address), "live"))
          .contains("On time", "href=\"spark/39/jobs/\"");
    }
  }

  /** The page's main element, after some seconds of its scripts. */
  private String show(String url, String name) throws IOException, InterruptedException {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/chromium")), "Chromium is not installed");
    Path dom = folder.resolve("dom");
    Process browser =
        new ProcessBuilder(
                "/usr/bin/chromium",
                "--headless",
                "--no-sandbox",
                "--disable-background-networking",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + folder.resolve("profile"),
                "--window-size=1440,2000",
                "--virtual-time-budget=5000",
                "--screenshot=" + Path.of("target", name + ".png").toAbsolutePath(),
                "--dump-dom",
                url)
            .redirectOutput(dom.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor(5, TimeUnit.MINUTES)).isTrue();
    } finally {
      browser.destroy();
    }
    String page = Files.readString(dom);
    return page.substring(page.indexOf("<main>"), page.indexOf("</main>"));
  }

  private static long count(String text, String part) {
    return Pattern.compile(part, Pattern.LITERAL).matcher(text).results().count();
  }
}
