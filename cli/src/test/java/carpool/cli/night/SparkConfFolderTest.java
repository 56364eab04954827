package carpool.cli.night;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.MetastoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparkConfFolderTest {
  private static final String URIS = "spark.hadoop.hive.metastore.uris";

  @TempDir private Path home;

  @Test
  void aJobMustChooseWhileSparksFolderNamesAMetastore() throws IOException {
    Path site = write("hive-site.xml", "<name>hive.metastore.uris</name>");

    assertThatThrownBy(() -> check(Map.of())).hasMessageContaining("--files " + site);
    assertThatCode(
            () -> {
              check(Map.of(), site);
              check(Map.of(URIS, "thrift://other:9083"));
              check(Map.of(MetastoreSettings.CATALOG, MetastoreSettings.NO_METASTORE));
            })
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {URIS, "spark.sql.defaultCatalog", "spark.sql.catalog.spark_catalog"})
  void soMustItIfTheDefaultsChooseACatalog(String key) throws IOException {
    write("spark-defaults.conf", key + " lake");

    assertThatThrownBy(() -> check(Map.of())).hasMessageContaining("--conf " + key);
    assertThatCode(() -> check(Map.of(key, "lake"))).doesNotThrowAnyException();
  }

  @Test
  void otherSettingsAskForNothing() throws IOException {
    write("spark-defaults.conf", "spark.master yarn\nspark.sql.defaultCatalog spark_catalog");
    write("hive-site.xml", "<!-- <name>hive.metastore.uris</name> -->");

    assertThatCode(() -> check(Map.of())).doesNotThrowAnyException();
  }

  private void check(Map<String, String> settings, Path... files) throws IOException {
    var job = new Job("a", Job.SQL, "SELECT 1", settings, List.of());
    SparkConfFolder.requireCatalogChosenBy(
        List.of(new JobOrder(job, List.of(files))), Map.of("SPARK_HOME", home.toString()));
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(Files.createDirectories(home.resolve("conf")).resolve(name), text);
  }
}
