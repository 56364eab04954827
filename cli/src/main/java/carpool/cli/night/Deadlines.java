package carpool.cli.night;

import carpool.metadata.common.UserError;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;

/** The ways to write a night's deadline. */
public final class Deadlines {
  private Deadlines() {}

  /** A time of day means the next such; a span such as {@code 3h30m} counts from {@code now}. */
  public static Instant parse(String text, ZonedDateTime now) {
    try {
      if (text.matches("(\\d{1,6}[hms])+")) {
        return now.plus(Duration.parse("PT" + text)).toInstant();
      }
      if (text.matches("\\d\\d:\\d\\d(:\\d\\d)?")) {
        ZonedDateTime today = now.with(LocalTime.parse(text));
        return (today.isAfter(now) ? today : today.plusDays(1)).toInstant();
      }
      String iso = text.replace(' ', 'T');
      return iso.matches(".*T[\\d:.]+")
          ? LocalDateTime.parse(iso).atZone(now.getZone()).toInstant()
          : ZonedDateTime.parse(iso).toInstant();
    } catch (DateTimeParseException e) {
      throw new UserError(
          "'" + text + "' is no deadline. Write it like 06:00, 3h30m or 2027-01-05T06:00.");
    }
  }
}
