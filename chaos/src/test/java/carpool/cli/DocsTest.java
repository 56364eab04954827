package carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.common.Variable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds the documents to the code, and to each other. It is in this module because only here is
 * every command on the class path.
 */
class DocsTest {
  private static final Path ROOT = Path.of("..");
  private static final Path SPARK = ROOT.resolve("spark");
  private static final Pattern VARIABLE = Pattern.compile("CARPOOL_[A-Z_]+");
  private static final Pattern LOCAL_LINK = Pattern.compile("]\\(([\\w./-]*)(?:#([\\w-]+))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  @Test
  void theSettingsPageIsWhatTheCodeDeclares() throws Exception {
    Path page = ROOT.resolve("docs/settings.md");
    if (Boolean.getBoolean("settings.write")) {
      Files.writeString(page, SettingsPage.text());
    }
    assertThat(page).as("stale: run tools/settings").hasContent(SettingsPage.text());
  }

  @Test
  void everyVariableThatIsNamedIsDeclared() throws IOException {
    List<Path> files = new ArrayList<>(pages());
    files.add(ROOT.resolve("carpool"));
    for (Path module : Stream.concat(list(ROOT).stream(), list(SPARK).stream()).toList()) {
      Path sources = module.resolve("src/main");
      if (Files.exists(sources)) {
        try (Stream<Path> all = Files.walk(sources)) {
          all.filter(file -> file.toString().matches(".*\\.(java|scala)")).forEach(files::add);
        }
      }
    }
    List<String> declared = Arrays.stream(Variable.values()).map(Variable::name).toList();
    for (Path file : files) {
      assertThat(find(VARIABLE, file).map(MatchResult::group)).as("%s", file).isSubsetOf(declared);
    }
  }

  @Test
  void theReadmeListsEveryGuide() throws IOException {
    assertThat(find(LOCAL_LINK, ROOT.resolve("README.md")).map(link -> ROOT.resolve(link.group(1))))
        .containsAll(pagesIn("docs"));
  }

  @ParameterizedTest
  @MethodSource("pages")
  void everyLinkLeadsSomewhere(Path page) throws IOException {
    for (MatchResult link : find(LOCAL_LINK, page).toList()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      assertThat(target).as("a link in %s", page).exists();
      if (link.group(2) != null) {
        assertThat(find(HEADING, target).map(DocsTest::anchor))
            .as("the headings of %s, for %s", target, page)
            .contains(link.group(2));
      }
    }
  }

  static List<Path> pages() throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String folder : List.of("", "docs", "journal", "journal/bugs", "known-bugs")) {
      pages.addAll(pagesIn(folder));
    }
    return pages;
  }

  private static List<Path> pagesIn(String folder) throws IOException {
    return list(ROOT.resolve(folder)).stream().filter(f -> f.toString().endsWith(".md")).toList();
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }

  private static Stream<MatchResult> find(Pattern pattern, Path file) throws IOException {
    return pattern.matcher(Files.readString(file)).results();
  }

  /** As GitHub makes them. */
  private static String anchor(MatchResult heading) {
    return heading.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
  }
}
