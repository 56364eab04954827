package carpool.node.process;

import carpool.metadata.common.UserError;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.time.zone.ZoneRulesProvider;
import java.util.List;

/**
 * What two installations of Java must share to compute the same values: the feature version, which
 * decides how floats are printed and patterns match, and the version of the time zone rules.
 */
public final class JavaEdition {
  public static final String OWN =
      "%d with the time zone rules %s"
          .formatted(Runtime.version().feature(), ZoneRulesProvider.getVersions("UTC").lastKey());

  private JavaEdition() {}

  /** The edition on which {@code jvm} would start a process now. */
  public static String of(Jvm jvm) throws IOException {
    Process probe =
        new ProcessBuilder(jvm.small(JavaEdition.class.getName(), List.of()))
            .redirectError(Redirect.INHERIT)
            .start();
    String printed = new String(probe.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    // An operator's flags can make a JVM print more.
    return printed
        .lines()
        .filter(line -> line.startsWith("edition "))
        .map(line -> line.substring("edition ".length()))
        .findAny()
        .orElseThrow(() -> new UserError(jvm.java() + " cannot run Carpool."));
  }

  /** Says that {@code node} has {@code its} edition and cannot run beside {@code other}. */
  public static UserError refusal(String node, String its, String other, String others) {
    return new UserError(
        ("%s has Java %s, and %s runs on Java %s. They can compute different values from the"
                + " same rows. Set JAVA_HOME to a Java like that of %3$s, or stop every node and"
                + " start them all on one version.")
            .formatted(node, its, other, others));
  }

  public static void main(String[] arguments) {
    System.out.println("edition " + OWN);
  }
}
