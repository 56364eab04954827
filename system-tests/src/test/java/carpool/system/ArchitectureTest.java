package carpool.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.Location;
import com.tngtech.archunit.library.dependencies.SliceRule;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the layout of the sources, and the dependencies between the packages of all modules. */
class ArchitectureTest {
  private static final int MAX_FILES_PER_FOLDER = 40;
  private static final Path KNOWN_CYCLES =
      Host.ROOT.resolve("system-tests/src/test/resources/package-cycles.txt");

  private static JavaClasses classes;

  /** A top-level class's use of another package. */
  private record Use(String className, String packageName) {
    static Use parse(String line) {
      String[] ends = line.split(" -> ");
      return new Use(ends[0], ends[1]);
    }
  }

  @BeforeAll
  static void importTheShippedJars() throws IOException {
    Outcome.of(List.of(Host.ROOT + "/carpool", "--version"), Map.of()).succeeds();
    try (Stream<Path> files =
        Files.walk(Host.ROOT.resolve("build/lib"), FileVisitOption.FOLLOW_LINKS)) {
      List<Location> jars =
          files
              .filter(file -> file.getFileName().toString().matches("carpool-.*\\.jar"))
              .map(jar -> Location.of(jar.toUri()))
              .toList();
      classes = new ClassFileImporter().importLocations(jars);
    }
  }

  @Test
  void packagesFormNoCycleExceptThroughTheListedUses() throws IOException {
    SliceRule rule = slices().matching("(**)").should().beFreeOfCycles();
    for (Use use : listedUses()) {
      rule =
          rule.ignoreDependency(
              DescribedPredicate.<JavaClass>describe(
                  use.className(), origin -> topLevelName(origin).equals(use.className())),
              JavaClass.Predicates.resideInAPackage(use.packageName()));
    }
    rule.check(classes);
  }

  @Test
  void everyListedUseStillExists() throws IOException {
    Set<Use> uses =
        classes.stream()
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .map(
                d -> new Use(topLevelName(d.getOriginClass()), d.getTargetClass().getPackageName()))
            .collect(Collectors.toSet());
    assertThat(listedUses().stream().filter(use -> !uses.contains(use)))
        .as("lines to delete from %s", KNOWN_CYCLES)
        .isEmpty();
  }

  /** These compute common subexpressions first, also for the rows that a guard should spare. */
  @Test
  void onlyOnePackageCompilesWithCommonSubexpressions() {
    String compilers =
        ".*\\.(Predicate\\$?\\.create|GeneratePredicate\\$?\\.generate"
            + "|CodegenContext\\.(subexpressionElimination\\w*|generateExpressions))\\(.*";
    noClasses()
        .that()
        .resideOutsideOfPackage("carpool.spark.expression")
        .should()
        .callMethodWhere(
            DescribedPredicate.<JavaMethodCall>describe(
                compilers, call -> call.getTarget().getFullName().matches(compilers)))
        .check(classes);
  }

  @Test
  void noFolderOfMainSourceIsCrowded() throws IOException {
    List<Path> sourceRoots;
    try (Stream<Path> modules = Files.walk(Host.ROOT, 2)) {
      sourceRoots =
          modules.map(module -> module.resolve("src/main")).filter(Files::exists).toList();
    }
    assertThat(sourceRoots).isNotEmpty();
    for (Path root : sourceRoots) {
      try (Stream<Path> files = Files.walk(root)) {
        Map<Path, Long> counts =
            files
                .filter(Files::isRegularFile)
                .collect(Collectors.groupingBy(Path::getParent, Collectors.counting()));
        counts.forEach(
            (folder, count) ->
                assertThat(count)
                    .as("files in %s", folder)
                    .isLessThanOrEqualTo(MAX_FILES_PER_FOLDER));
      }
    }
  }

  private static List<Use> listedUses() throws IOException {
    return Files.readAllLines(KNOWN_CYCLES).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(Use::parse)
        .toList();
  }

  /** Nested classes and Scala's companion objects count as the class that holds them. */
  private static String topLevelName(JavaClass type) {
    return type.getName().split("\\$")[0];
  }
}
