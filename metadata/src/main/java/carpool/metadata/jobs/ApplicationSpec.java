package carpool.metadata.jobs;

import carpool.link.Digest;
import carpool.metadata.catalog.Lease;
import carpool.metadata.common.Json;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * A job that is a Spark program of its own. Its code is among the job's files, and the job's
 * settings are Spark's.
 *
 * @param main the script's name, or the main class
 * @param python the interpreter's path, which must hold on every node, or its path among the job's
 *     own files: see {@link #isShipped}
 * @param folder where it was submitted from. It runs there if its node has such a folder.
 * @param sql the text of an SQL script, and otherwise null
 * @param environment variables that the main program has besides the pool's
 * @param inherited the names of those that it gets from its command's shell, whose values are not
 *     stored. Each has a hint by which a retry can name those that have changed, or "".
 * @param missesInput whether it is a jar whose command may have had something on its standard input
 */
public record ApplicationSpec(
    Form form,
    String main,
    List<String> arguments,
    String python,
    String folder,
    @JsonInclude(JsonInclude.Include.NON_NULL) String sql,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> environment,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> inherited,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean missesInput) {

  /**
   * The {@link #folder} of a program that works in a temporary one among its shipped files, as in
   * Spark's cluster mode. No machine has this folder.
   */
  public static final String TEMPORARY_FOLDER = "/dev/null/container";

  /** MLlib's jars, and those that only it needs, as Spark 4.1 has them. */
  public static final Pattern MLLIB_JAR =
      Pattern.compile(
          "(spark-(mllib|mllib-local|graphx)_2\\.13-4\\.1\\.\\d+|breeze(-macros)?_2\\.13-2\\.1\\.0"
              + "|spire(-macros|-platform|-util)?_2\\.13-0\\.18\\.0|(algebra|cats-kernel)_2\\.13-2\\.8\\.0"
              + "|(blas|lapack|arpack)-3\\.0\\.\\d+|arpack_combined_all-0\\.1"
              + "|JTransforms-3\\.1|JLargeArrays-1\\.5)\\.jar");

  /** The file in its output that holds what it printed. Readers of Parquet skip such a name. */
  public static final String PRINTED = "_stdout";

  /** Begins the names of the archives in a program's output that hold what its tasks have left. */
  public static final String TASK_FILES = "_task-files-";

  public enum Form {
    PYTHON,
    JAR,
    /** An SQL script on a Hive metastore. Its arguments are the values of its parameters. */
    SQL,
    /** A Spark Connect server, which runs until it is cancelled. */
    CONNECT
  }

  public ApplicationSpec {
    Objects.requireNonNull(form);
    arguments = List.copyOf(arguments);
    environment = Map.copyOf(Objects.requireNonNullElse(environment, Map.of()));
    inherited = Map.copyOf(Objects.requireNonNullElse(inherited, Map.of()));
  }

  public ApplicationSpec(
      Form form, String main, List<String> arguments, String python, String folder, String sql) {
    this(form, main, arguments, python, folder, sql, Map.of(), Map.of(), false);
  }

  public ApplicationSpec(
      Form form, String main, List<String> arguments, String python, String folder) {
    this(form, main, arguments, python, folder, null);
  }

  public static ApplicationSpec of(Job job) {
    return Json.fromBytes(job.text().getBytes(StandardCharsets.UTF_8), ApplicationSpec.class);
  }

  /**
   * A server may run for days, so nodes and drains don't wait for it as they do for other jobs. It
   * commits no files, and takes a {@link Lease} for each query instead.
   */
  public static boolean isServer(Job job) {
    return job.isProgram() && of(job).form() == Form.CONNECT;
  }

  /** Whether it is a PySpark script or a jar, as opposed to SQL or a notebooks' server. */
  public static boolean isOwnCode(Job job) {
    return job.isProgram() && List.of(Form.PYTHON, Form.JAR).contains(of(job).form());
  }

  /** Whether an interpreter is one of a job's own files, as {@code ./env/bin/python} is. */
  public static boolean isShipped(String python) {
    return python.startsWith("./");
  }

  /** Whether two jobs are the same program, whatever their folders, interpreters and variables. */
  public static boolean isSameProgram(Job one, Job other) {
    return one.isProgram()
        && other.isProgram()
        && withoutLocation(one).equals(withoutLocation(other));
  }

  /** Equal for jobs that are the {@link #isSameProgram same program}. */
  public static String programDigest(Job program) {
    Job job = withoutLocation(program);
    List<String> files =
        job.files().stream().map(it -> it.name() + " " + it.digest().hex()).toList();
    var parts =
        List.of(job.text(), new TreeMap<>(job.settings()), files, new TreeMap<>(job.needs()));
    return Digest.of(Json.toBytes(parts)).hex();
  }

  private static Job withoutLocation(Job job) {
    ApplicationSpec spec = of(job);
    return new ApplicationSpec(spec.form, spec.main, spec.arguments, "", "", spec.sql)
        .toJob(job.name(), job.settings())
        .withFiles(job.files())
        .withNeeds(job.needs());
  }

  /** A digest, since arguments may be long or hold a password. A jar's class counts as one. */
  public String argumentsDigest() {
    return Digest.of(Json.toBytes(List.of(form == Form.JAR ? main : "", arguments))).hex();
  }

  public Job toJob(String name, Map<String, String> settings) {
    String text = new String(Json.toBytes(this), StandardCharsets.UTF_8);
    return new Job(name, Job.APPLICATION, text, settings, List.of());
  }
}
