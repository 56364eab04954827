package carpool.system.harness;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Builds a user's jar against the Spark that Carpool comes with. */
public final class Jars {
  private Jars() {}

  /** Compiles one source file, whose class becomes the main class. The jar has the class's name. */
  public static Path build(Path source, FileTree folder) {
    String name = source.getFileName().toString().replace(".java", "");
    Path classes = folder.root().resolve(name + "-classes");
    Path jar = folder.root().resolve(name + ".jar");
    String spark =
        new FileTree(Host.ROOT.resolve("build/lib/spark"))
            .files().stream()
                .map(Path::toString)
                .filter(file -> file.endsWith(".jar"))
                .collect(joining(":"));
    tool("javac", "-proc:none", "-cp", spark, "-d", classes, source);
    tool("jar", "--create", "--file", jar, "--main-class", name, "-C", classes, ".");
    return jar;
  }

  /** The same, for a class that is given to {@code -javaagent}. */
  public static Path buildAgent(Path source, FileTree folder) {
    Path jar = build(source, folder);
    String name = jar.getFileName().toString().replace(".jar", "");
    Path manifest = folder.write(name + ".manifest", "Premain-Class: " + name + "\n");
    tool("jar", "--update", "--file", jar, "--manifest", manifest);
    return jar;
  }

  private static void tool(String name, Object... arguments) {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words))
        .isZero();
  }
}
