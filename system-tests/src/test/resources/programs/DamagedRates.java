import java.nio.file.Files;
import java.nio.file.Path;

/** Damages its own copy of its rates, prints their total, and ends with System.exit. */
public class DamagedRates {
  public static void main(String[] arguments) throws Exception {
    Path rates = Path.of(DamagedRates.class.getResource("/rates.txt").toURI());
    Files.writeString(rates, Files.readString(rates).replaceFirst("4", "5"));
    System.out.println(Files.readString(rates).chars().map(digit -> digit - '0').sum());
    System.exit(0);
  }
}
