package carpool.system.sqltests.stock;

import static java.util.Map.entry;

import carpool.system.sqltests.Verdict;
import carpool.system.sqltests.Verdict.Kind;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.AnalysisException;

/** Judges a job that failed on either side. A crash is a bug even where Spark fails too. */
final class Errors {
  /** Carpool's refusals, by words of their messages. */
  private static final Map<String, String> REFUSALS =
      Map.ofEntries(
          entry("Parquet cannot hold column", "the result has a type that Parquet cannot hold"),
          entry("the result has no columns", "the result has no columns"),
          entry(
              "unless you allow it", "a call of Java code or of a command, which needs permission"),
          entry("Carpool does not run EXECUTE", "EXECUTE IMMEDIATE, CALL or BEGIN"),
          entry("cannot set ", "a setting that would have no effect"),
          entry("Carpool does not run this statement", "a statement that an SQL job may not have"),
          entry("Carpool does not run a statement with", "a ${name} that the job has not set"),
          entry("Carpool does not run a SET VAR", "a SET VAR that takes a query"),
          entry("Carpool does not run a job that sets", "a setting after CACHE TABLE"),
          entry("Carpool does not run input_file", "the file of a row of a loaded table"));

  /** The errors of Spark's that Carpool has its own words for. */
  private static final Map<String, String> OWN_WORDS =
      Map.of(
          "TABLE_OR_VIEW_NOT_FOUND", "there is no table",
          "WRONG_COMMAND_FOR_OBJECT_TYPE", "is a table, not a view",
          "PATH_NOT_FOUND", "there is no table",
          "RECURSION_LEVEL_LIMIT_EXCEEDED", "its recursion goes deeper",
          "RECURSION_ROW_LIMIT_EXCEEDED", "rows or more",
          "SCALAR_SUBQUERY_TOO_MANY_ROWS", "more than one row");

  private Errors() {}

  static Verdict whenOnlyCarpoolFails(String job, String error) {
    return refusal(job, error).orElse(new Verdict(job, Kind.FAILED, "only Carpool fails", error));
  }

  /** The error is Carpool's, or null if the job completed. */
  static Verdict whenSparkFails(String job, Throwable failure, String error) {
    String detail = "Spark: " + failure + "\nCarpool: " + error;
    if (error == null) {
      return new Verdict(job, Kind.DIFFERENT, "only stock Spark fails", detail);
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String gist = gistOf(cause);
      if (error.contains(gist) || error.contains(OWN_WORDS.getOrDefault(gist, gist))) {
        String reason = failure instanceof AnalysisException ? "as it is analysed" : "as it runs";
        return new Verdict(job, Kind.BOTH_FAIL, "with the same error, " + reason, detail);
      }
    }
    return refusal(job, error)
        .orElse(new Verdict(job, Kind.FAILED, "with another error than Spark", detail));
  }

  private static String gistOf(Throwable failure) {
    if (failure instanceof SparkThrowable spark
        && spark.getCondition() != null
        && !spark.getCondition().startsWith("_")) {
      return spark.getCondition();
    }
    String message = String.valueOf(failure.getMessage());
    return message.lines().filter(line -> !line.isBlank()).findFirst().orElse(failure.toString());
  }

  private static Optional<Verdict> refusal(String job, String error) {
    return REFUSALS.entrySet().stream()
        .filter(refusal -> error.contains(refusal.getKey()))
        .map(refusal -> new Verdict(job, Kind.REFUSED, refusal.getValue(), error))
        .findAny();
  }
}
