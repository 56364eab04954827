package carpool.metadata.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RedactorTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "--password hunter2",
        "--db-password=hunter2",
        "apiKey=hunter2",
        "--url jdbc:postgresql://db/x?user=ann&password=hunter2&ssl=true",
        "abfss://lake@acme/x?sv=2024&sig=hunter2&sp=r",
        "https://lake/x?X-Amz-Expires=60&X-Amz-Signature=hunter2",
        "https://ann:hunter2@example.com/x"
      })
  void aPasswordIsKnownAmongArgumentsAndInACommand(String words) {
    var program =
        new ApplicationSpec(ApplicationSpec.Form.PYTHON, "a.py", List.of(words.split(" ")), "", "");
    var stream = new StreamSpec(List.of("t"), "tool " + words, null, null, null, null);
    for (Job job : List.of(program.toJob("a", Map.of()), stream.toJob("a"))) {
      assertThat(Redactor.of(job).redact("ann said hunter2!"))
          .isEqualTo("ann said " + Redactor.REDACTED + "!");
    }
  }

  @Test
  void aSharedAccessSignatureAndWhatTheUserNamesAreSecretToo() {
    Map<String, String> settings =
        Map.of(
            "spark.hadoop.fs.azure.sas.lake.acme.blob.core.windows.net", "sv=2024&sp=r",
            "spark.kafka.SASL.mechanism", "PLAIN",
            "spark.redaction.regex", "(?i)pin",
            "spark.door.pin", "4711");

    assertThat(
            Redactor.of(new Job("a", Job.SQL, "", settings, List.of()))
                .redact("sv=2024&sp=r PLAIN 4711"))
        .isEqualTo(Redactor.REDACTED + " PLAIN " + Redactor.REDACTED);
  }

  @Test
  void theWordSasAloneMakesNoSecret() {
    assertThat(Redactor.looksSecret("SAS_EXPORT_DAY")).isFalse();
  }

  @Test
  void settingsAndVariablesAreKnownByTheirNames() {
    Map<String, String> named =
        Map.of(
            "spark.hadoop.fs.s3a.secret.key", "first-one",
            "PGPASSWORD", "acted",
            "tokenizer", "plain",
            "spark.token.renew", "true");
    Redactor redactor = Redactor.ofCommand("tool --token $TOKEN", named);
    String once = redactor.redact("acted plain true $TOKEN");
    assertThat(once).isEqualTo(Redactor.REDACTED + " plain true $TOKEN");
    assertThat(redactor.redact(once)).isEqualTo(once);
    assertThat(Redactor.of(new Job("a", Job.SQL, "", named, List.of())).redact("first-one"))
        .isEqualTo(Redactor.REDACTED);
  }
}
