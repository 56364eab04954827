package carpool.cli.submit;

import carpool.cli.night.JobOrder;
import carpool.cli.night.Programs;
import carpool.link.PoolSecret;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.ApplicationSpec.Form;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.ShippedArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes the job that a {@link Translation} describes. */
public record SubmittedProgram(Translation request, StagedFiles staged) {
  /** Leaves room for the number that the name will get. */
  private static final int MAX_NAME_CHARS = 100;

  /** The job is named after its file. */
  public JobOrder order(PoolSecret secret) throws IOException, InterruptedException {
    List<String> libraries = new ArrayList<>(request.files());
    libraries.addAll(packages());
    List<String> main = request.form() == Form.SQL ? List.of() : List.of(request.program());
    List<String> all = new ArrayList<>(main);
    all.addAll(libraries);
    all.addAll(request.archives());
    staged.fetch(all, settingsForFetching());

    List<Path> parts = staged.archives(request.archives());
    List<Path> files = new ArrayList<>(staged.files(libraries));
    files.addAll(parts);
    files.addAll(sparksOwnSettings(files));
    String packedPython = interpreterAmong(parts);
    if (packedPython != null) {
      files.addAll(PySparkZips.find(request.given()));
    }
    JobOrder order =
        request.form() == Form.SQL ? script(files) : program(staged.files(main).get(0), files);
    ApplicationSpec plain = ApplicationSpec.of(order.job());
    var spec =
        new ApplicationSpec(
            plain.form(),
            plain.main(),
            plain.arguments(),
            packedPython != null ? packedPython : plain.python(),
            request.isCluster() && plain.form() != Form.SQL
                ? ApplicationSpec.TEMPORARY_FOLDER
                : plain.folder(),
            plain.sql(),
            request.variables(),
            request.hintsOfInherited(secret),
            plain.missesInput() && !request.isCluster());
    return new JobOrder(spec.toJob(order.job().name(), request.settings()), order.files());
  }

  /** Fills Ivy's cache, from which {@link #order} can then take them without a network. */
  public void fetchPackages() throws IOException, InterruptedException {
    staged.fetch(packages(), settingsForFetching());
  }

  private List<String> packages() {
    boolean hasNone = request.packageSettings().getOrDefault("packages", "").isBlank();
    return hasNone ? List.of() : List.of(StagedFiles.PACKAGES);
  }

  private Map<String, String> settingsForFetching() {
    Map<String, String> settings = new HashMap<>(request.settings());
    request.packageSettings().forEach((key, value) -> settings.put("spark.jars." + key, value));
    request
        .keytab()
        .ifPresent(
            login -> {
              settings.put("spark.kerberos.principal", login.principal());
              settings.put("spark.kerberos.keytab", login.file().toString());
            });
    return settings;
  }

  private JobOrder program(Path main, List<Path> files) throws IOException {
    List<String> words = request.given().rest();
    String mainClass = request.given().option("--class").orElse(null);
    return new Programs(words.subList(1, words.size()), files, mainClass, request.python())
        .order(jobName(main.toString()), main);
  }

  private JobOrder script(List<Path> files) throws IOException {
    SqlOptions sql = request.sql();
    var job = new Job(jobName(sql.shown()), Job.SQL, sql.script(request.settings()));
    return new Programs(List.of(), files, null, request.python())
        .sqlScript(job, sql.shown(), sql.variables());
  }

  private static String jobName(String path) {
    String name = path.replaceFirst("(?s).*/", "").replaceFirst("\\.\\w+$", "");
    name = name.replaceAll("[^\\w.+=-]|^\\W|^$", "_");
    return name.substring(0, Math.min(name.length(), MAX_NAME_CHARS));
  }

  /** Null unless the interpreter is in one of the archives. */
  private String interpreterAmong(List<Path> parts) {
    Path python = Path.of(request.python()).normalize();
    boolean isPacked =
        python.getNameCount() > 1
            && parts.stream()
                .flatMap(part -> ShippedArchive.ofPart(part.getFileName().toString()).stream())
                .anyMatch(archive -> python.startsWith(archive.folder()));
    return isPacked ? "./" + python : null;
  }

  /** Hive's settings are usually among these. */
  private List<Path> sparksOwnSettings(List<Path> shipped) throws IOException {
    if (request.given().confFolder().isEmpty()) {
      return List.of();
    }
    return request.given().confFolder().get().siteFiles().stream()
        .filter(file -> shipped.stream().noneMatch(own -> own.endsWith(file.getFileName())))
        .toList();
  }
}
