import java.time.ZoneId;
import java.util.Locale;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.jdbc.JdbcDialect;
import org.apache.spark.sql.jdbc.JdbcDialects;

/** set|get: prints the JVM's defaults as its tasks and their threads see them. */
public class JvmDefaults {
  static class Depot extends JdbcDialect {
    @Override
    public boolean canHandle(String url) {
      return url.startsWith("jdbc:depot");
    }
  }

  static class Setter {
    static {
      TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
      Locale.setDefault(Locale.GERMANY);
      System.setProperty("depot", "oslo");
      System.getProperties().put("rate", "7");
      JdbcDialects.registerDialect(new Depot());
    }
  }

  static String seen() {
    return String.format(
        "%s %.1f %s %s %s",
        ZoneId.systemDefault(),
        1.5,
        System.getProperty("depot"),
        Integer.getInteger("rate"),
        JdbcDialects.get("jdbc:depot:a").getClass().getSimpleName());
  }

  public static void main(String[] arguments) {
    boolean sets = arguments[0].equals("set");
    var ids = SparkSession.builder().getOrCreate().range(0, 24, 1, 24).javaRDD();
    var lines =
        ids.map(
            id -> {
              if (sets) {
                new Setter();
              }
              return id % 2 == 0 ? seen() : CompletableFuture.supplyAsync(() -> seen()).get();
            });
    System.out.println(new TreeSet<>(lines.collect()));
  }
}
