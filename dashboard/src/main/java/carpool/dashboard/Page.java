package carpool.dashboard;

import carpool.metadata.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** The dashboard as one HTML file, which loads nothing from anywhere. */
public final class Page {
  private static final List<String> SCRIPTS =
      List.of(
          "format.js", "dom.js", "summary.js", "timeline.js", "indexes.js", "nodes.js", "main.js");

  private Page() {}

  /** A page that shows this snapshot for ever. */
  public static String saved(Snapshot snapshot) {
    return html(snapshot, "null");
  }

  /**
   * A page that keeps itself up to date.
   *
   * @param mirrors the links to turn to when its own site stops answering
   */
  static String live(Snapshot snapshot, List<String> mirrors) {
    return html(snapshot, Json.MAPPER.valueToTree(mirrors).toString());
  }

  /** Grafana's counterpart, drawn from the metrics. */
  public static String grafana() {
    return resource("grafana.json");
  }

  private static String html(Snapshot snapshot, String mirrors) {
    // The snapshot goes in last, for it holds users' words, which could look like a placeholder.
    return resource("page.html")
        .replace("{{style}}", resource("style.css"))
        .replace("{{script}}", SCRIPTS.stream().map(Page::resource).collect(Collectors.joining()))
        .replace("{{mirrors}}", mirrors)
        .replace("{{snapshot}}", snapshot.toJson());
  }

  private static String resource(String name) {
    try (InputStream in = Page.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
