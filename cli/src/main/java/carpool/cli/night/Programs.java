package carpool.cli.night;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import carpool.cli.command.StandardInput;
import carpool.metadata.common.UserError;
import carpool.metadata.common.Variable;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.ApplicationSpec.Form;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.MetastoreSettings;
import carpool.node.process.HadoopSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipException;

/**
 * Makes jobs of Spark programs: Python scripts and jars.
 *
 * @param files shipped beside each program
 * @param mainClass null for the one that the jar's manifest names
 * @param python null for {@code $PYSPARK_PYTHON}, or else {@code python3}
 */
public record Programs(List<String> arguments, List<Path> files, String mainClass, String python) {
  public static final Programs PLAIN = new Programs(List.of(), List.of(), null, null);

  public static boolean isProgram(Path file) {
    return file.toString().matches(".*\\.(py|jar)") && Files.isRegularFile(file);
  }

  public JobOrder order(String name, Path program) throws IOException {
    ApplicationSpec spec =
        program.toString().endsWith(".py")
            ? spec(Form.PYTHON, program.getFileName().toString())
            : spec(Form.JAR, mainClass == null ? mainClassOf(program) : mainClass);
    List<Path> shipped = new ArrayList<>(List.of(program));
    shipped.addAll(companions());
    Optional<String> home = Optional.ofNullable(System.getenv("SPARK_HOME"));
    shipped.addAll(MllibJars.neededBy(shipped, SparkHomes.of(home, interpreter(), "python3")));
    return new JobOrder(spec.toJob(name, Map.of()), shipped);
  }

  /**
   * The program that runs an SQL job's text as a script.
   *
   * @param file how messages name it
   * @param parameters those that were filled in. They tell one run from another, as arguments do.
   */
  public JobOrder sqlScript(Job job, String file, Map<String, String> parameters)
      throws IOException {
    List<String> values = parameters.entrySet().stream().map(Object::toString).sorted().toList();
    var spec = new ApplicationSpec(Form.SQL, file, values, interpreter(), here(), job.text());
    return new JobOrder(spec.toJob(job.name(), job.settings()), companions());
  }

  public JobOrder connectServer(String name) throws IOException {
    return new JobOrder(spec(Form.CONNECT, "Spark Connect").toJob(name, Map.of()), companions());
  }

  /**
   * @throws UserError if one of these options was given, but none of the jobs takes it
   */
  public void requireUsedBy(List<JobOrder> jobs) {
    List<Form> forms =
        jobs.stream()
            .map(JobOrder::job)
            .filter(Job::isProgram)
            .map(job -> ApplicationSpec.of(job).form())
            .toList();
    boolean isAllSql = forms.stream().allMatch(Form.SQL::equals);
    if (isAllSql && !arguments.isEmpty()) {
      throw new UserError(
          "only a Python script or a jar takes arguments. For other jobs, use a night file's"
              + " parameters (see docs/nights.md).");
    }
    if (forms.isEmpty() && !files.isEmpty()) {
      throw new UserError(
          "an SQL job cannot use shipped files or jars, unless it names a Hive metastore. Use a program for that.");
    }
    if (mainClass != null && !forms.contains(Form.JAR)) {
      throw new UserError("only a jar takes a main class.");
    }
    if (python != null && isAllSql) {
      throw new UserError("only a program takes a Python interpreter.");
    }
  }

  /** Those of the files that go with a program which name a Hive metastore. */
  public List<Path> hiveSettings() throws IOException {
    return hiveSettingsAmong(companions());
  }

  static List<Path> hiveSettingsAmong(List<Path> files) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path file : files) {
      if (file.endsWith(MetastoreSettings.FILE)
          || file.toString().endsWith("-site.xml") && namesMetastore(file)) {
        found.add(file);
      }
    }
    return found;
  }

  static boolean namesMetastore(Path xml) throws IOException {
    String text = Files.isRegularFile(xml) ? Files.readString(xml, ISO_8859_1) : "";
    return MetastoreSettings.KEYS.stream()
        .anyMatch(text.replaceAll("(?s)<!--.*?-->", "")::contains);
  }

  /**
   * As spark-submit does, it sends this shell's Hadoop settings along, unless the user ships
   * others.
   */
  private List<Path> companions() throws IOException {
    List<Path> all = new ArrayList<>(files);
    for (Path file : HadoopSettings.files(System.getenv())) {
      if (files.stream().noneMatch(own -> own.endsWith(file.getFileName()))) {
        all.add(file);
      }
    }
    return all;
  }

  private ApplicationSpec spec(Form form, String main) {
    boolean missesInput = form == Form.JAR && !StandardInput.isSurelyEmpty();
    return new ApplicationSpec(
        form, main, arguments, interpreter(), here(), null, Map.of(), Map.of(), missesInput);
  }

  private static String here() {
    return Path.of("").toAbsolutePath().toString();
  }

  /** A whole path where there is one, for the pool has neither this PATH nor this environment. */
  private String interpreter() {
    String named = python != null ? python : Variable.PYSPARK_PYTHON.value().orElse("python3");
    if (named.contains("/")) {
      return Path.of(named).toAbsolutePath().toString();
    }
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(folder -> Path.of(folder, named).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst()
        .map(Path::toString)
        .orElse(named);
  }

  private static String mainClassOf(Path jar) throws IOException {
    try (var opened = new JarFile(jar.toFile())) {
      return Optional.ofNullable(opened.getManifest())
          .map(manifest -> manifest.getMainAttributes().getValue(Attributes.Name.MAIN_CLASS))
          .orElseThrow(() -> new UserError(jar + " names no main class. Give it with --class."));
    } catch (ZipException e) {
      throw new UserError(jar + " is not a jar.", e);
    }
  }
}
