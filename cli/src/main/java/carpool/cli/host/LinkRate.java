package carpool.cli.host;

import carpool.metadata.common.UserError;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The speed of a shaped link. Zero is a link that is metered but not limited. */
public record LinkRate(int mbit) {
  private static final Pattern FORM = Pattern.compile("(\\d{1,6})(mbit|gbit)?");

  public static LinkRate parse(String text) {
    Matcher rate = FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!rate.matches()) {
      throw new UserError("'" + text + "' is not a link rate. Write it as 400mbit or 1gbit.");
    }
    return new LinkRate(
        Integer.parseInt(rate.group(1)) * ("gbit".equals(rate.group(2)) ? 1000 : 1));
  }

  public double bytesPerSecond() {
    return mbit == 0 ? Double.POSITIVE_INFINITY : mbit * 1e6 / 8;
  }

  @Override
  public String toString() {
    return mbit + "mbit";
  }
}
