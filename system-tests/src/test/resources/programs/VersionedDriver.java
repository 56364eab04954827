import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import java.util.UUID;
import org.apache.derby.jdbc.EmbeddedDriver;
import org.apache.spark.sql.SparkSession;

/** A JDBC driver whose databases hold its version, and a program that prints what its task reads. */
public class VersionedDriver extends EmbeddedDriver {
  private static final int VERSION = 0;

  static {
    System.setProperty("derby.stream.error.file", "/dev/null");
  }

  @Override
  public Connection connect(String url, Properties settings) throws SQLException {
    Connection made = super.connect("jdbc:derby:memory:" + UUID.randomUUID() + ";create=true", null);
    made.createStatement().execute("CREATE VIEW versions (n) AS VALUES " + VERSION);
    return made;
  }

  public static void main(String[] args) {
    var reader = SparkSession.builder().getOrCreate().read().option("driver", "VersionedDriver");
    System.out.println(reader.jdbc("jdbc:derby:any", "versions", new Properties()).collectAsList().get(0).get(0));
  }
}
