import java.net.URI;
import java.sql.Connection;
import java.sql.Date;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.avro.Schema;
import org.apache.avro.specific.SpecificData;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hive.serde2.io.DateWritable;
import org.apache.hadoop.hive.serde2.io.TimestampWritable;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.hadoop.io.compress.DefaultCodec;
import org.apache.orc.EncryptionAlgorithm;
import org.apache.orc.InMemoryKeystore;
import org.apache.orc.impl.CryptoUtils;
import org.apache.parquet.crypto.keytools.KmsClient;
import org.apache.parquet.crypto.keytools.PropertiesDrivenCryptoFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.jdbc.DriverWrapper;
import org.apache.spark.sql.jdbc.JdbcConnectionProvider;
import org.apache.spark.util.SerializableConfiguration;
import org.joda.time.DateTimeZone;
import org.json4s.reflect.Reflector;
import scala.collection.immutable.Map;
import scala.concurrent.ExecutionContext;

/** Prints whose services, keys and files its tasks get. Each tenant has a build with its own NAME. */
public class Tenant {
  private static final String NAME = "nobody";

  static {
    System.setProperty("derby.stream.error.file", "/dev/null");
  }

  public static class Store extends RawLocalFileSystem {
    public String getScheme() { return "depot"; }
    public String toString() { return NAME + " " + getConf().get("fs.depot.user"); }
  }

  public static class Codec extends DefaultCodec {
    public String getDefaultExtension() { return ".depot"; }
    public String toString() { return NAME; }
  }

  public static class Keys implements KmsClient {
    public void initialize(Configuration settings, String id, String url, String token) {}
    public String wrapKey(byte[] key, String master) { return "<" + NAME + ">"; }
    public byte[] unwrapKey(String wrapped, String master) { throw new UnsupportedOperationException(); }
  }

  public static class Connections extends JdbcConnectionProvider {
    public String name() { return "depot"; }
    public boolean canHandle(Driver driver, Map<String, String> options) { return true; }
    public boolean modifiesSecurityContext(Driver driver, Map<String, String> options) { return false; }

    public Connection getConnection(Driver driver, Map<String, String> options) {
      try {
        Connection made = driver.connect("jdbc:derby:memory:" + UUID.randomUUID() + ";create=true", null);
        made.createStatement().execute("CREATE VIEW owners (name) AS VALUES CAST('" + NAME + "' AS VARCHAR(9))");
        return made;
      } catch (SQLException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  public static class OwnDriver extends DriverWrapper {
    static {
      seen("", () -> { DriverManager.registerDriver(new OwnDriver()); return null; });
    }

    public OwnDriver() { super(null); }
    public Connection connect(String url, Properties settings) { return null; }
    public boolean acceptsURL(String url) { return url.equals("jdbc:depot"); }
    public String toString() { return NAME; }
  }

  static String seen(String what, Callable<Object> look) {
    try {
      return what + ": " + look.call();
    } catch (Exception e) {
      return what + ": " + e;
    }
  }

  static List<String> seenInATask(Configuration settings) {
    TimeZone.setDefault(TimeZone.getTimeZone(settings.get("depot.zone")));
    return List.of(
        seen("file system", () -> FileSystem.get(URI.create("depot://main"), settings)),
        seen("driver", () -> DriverManager.getDriver("jdbc:depot")),
        seen("Joda's zone is its own", () -> DateTimeZone.getDefault().getID().equals(settings.get("depot.zone"))),
        seen("Avro's class is its own", () -> SpecificData.get().getClass(Schema.createRecord("Tenant", "", "", false)) == Tenant.class),
        seen("json4s's class is its own", () -> Reflector.scalaTypeOf("Tenant").get().erasure() == Tenant.class),
        seen("a future's loader is its own", () ->
            CompletableFuture.supplyAsync(() -> Thread.currentThread().getContextClassLoader(), ExecutionContext.global()).get()
                == Tenant.class.getClassLoader()),
        seen("a method reference's zone is its own", () -> CompletableFuture.supplyAsync(TimeZone::getDefault).get().equals(TimeZone.getDefault())),
        seen("a parallel collection's threads are its own", () ->
            scala.collection.parallel.package$.MODULE$.defaultTaskSupport().environment() == ExecutionContext.global()),
        seen("codec", () -> new CompressionCodecFactory(settings).getCodec(new Path("a.depot"))),
        seen("Hive's day", () -> DateWritable.dateToDays(Date.valueOf("1970-01-10"))),
        seen("Hive's time", () -> new TimestampWritable(Timestamp.valueOf("2027-01-04 12:00:00"))),
        seen("Parquet's key", () -> {
          var keys = new PropertiesDrivenCryptoFactory().getFileEncryptionProperties(settings, new Path("a"), null);
          return new String(keys.getFooterKeyMetadata()).replaceAll(".*<|>.*", "");
        }),
        seen("ORC's keys", () -> {
          var keys = (InMemoryKeystore) CryptoUtils.getKeyProvider(settings, new Random());
          synchronized (keys) {
            if (!keys.getKeyNames().contains(NAME)) {
              keys.addKey(NAME, EncryptionAlgorithm.AES_CTR_128, new byte[16]);
            }
            return keys.getKeyNames();
          }
        }));
  }

  public static void main(String[] arguments) {
    SparkSession spark = SparkSession.builder().getOrCreate();
    var hadoop = new Configuration(spark.sparkContext().hadoopConfiguration());
    hadoop.set("orc.key.provider", "memory");
    hadoop.set("parquet.encryption.uniform.key", "main");
    hadoop.set("parquet.encryption.kms.client.class", Keys.class.getName());
    var settings = new SerializableConfiguration(hadoop);
    var ids = spark.range(0, 24, 1, 24);
    var lines = new TreeSet<>(ids.javaRDD().flatMap(id -> seenInATask(settings.value()).iterator()).collect());

    String parsed = "from_xml(concat('<%1$s><n>', id, '</n></%1$s>'), 'n INT', map('rowValidationXSDPath', 'row.xsd')).n";
    lines.add(seen("valid rows", () -> ids.selectExpr("count(" + parsed.formatted(NAME) + ")").first()));
    var reader = spark.read().option("connectionProvider", "depot");
    String[] parts = "1=1,".repeat(12).split(",");
    lines.add(seen("database", () -> reader.jdbc("jdbc:derby:any", "owners", parts, new Properties()).distinct().collectAsList()));
    lines.forEach(System.out::println);
  }
}
