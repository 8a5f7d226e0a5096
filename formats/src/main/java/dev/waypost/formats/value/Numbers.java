package dev.waypost.formats.value;

import static dev.waypost.formats.FormatException.quote;

import dev.waypost.formats.FormatException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Numbers as people and programs write them. Plain decimals take a path that allocates nothing;
/// other spellings go through regular expressions. A spelling with two meanings is refused.
public final class Numbers {
  /// What [#plain] gives for anything but a plain decimal.
  static final long NOT_PLAIN = Long.MIN_VALUE;

  private static final int MAX_PLAIN_DIGITS = 18;
  private static final int MAX_CHARS = 64;
  private static final Map<String, String> UNITS =
      Map.of("m", "m", "km", "km", "s", "s", "mps", "m/s", "kmh", "km/h", "mph", "mph");
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");
  private static final Pattern GROUPED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}([,. '\u2019])\\d{3}(?:\\1\\d{3})*([.,]\\d+)?");
  private static final Pattern EITHER_WAY = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern ROUNDED_BY_SPREADSHEET =
      Pattern.compile("\\d([.,]\\d{1,5})?E\\+\\d\\d");
  private static final Pattern MISSING =
      Pattern.compile(
          "(?i)|null|<null>|\\(null\\)|<na>|none|nil|nan|#?n/?a|unknown|\\\\N|[-\u2013\u2014?]{1,2}");
  private static final String PART = "(\\d{1,3}(?:\\.\\d+)?)";
  private static final Pattern ANGLE =
      Pattern.compile(
          "([-+NSEW]?) ?"
              + PART
              + "(?: ?[\u00b0\u00ba]|(?=[ :]\\d))?"
              + "(?:(?<=[\u00b0\u00ba]) ?|[ :])?(?:(?<=[\u00b0\u00ba :])"
              + PART
              + " ?['\u2032\u2019]?"
              + "(?:[ :]?(?<=['\u2032\u2019 :])"
              + PART
              + " ?(?:[\"\u2033\u201d]|'')?)?)? ?([NSEW]?)");

  private Numbers() {}

  /// `[-]digits[.digits]` times `10^places`, rounded half away from zero, else [#NOT_PLAIN].
  public static long plain(Slice text, int places) {
    char[] chars = text.array();
    int at = text.start();
    int end = text.end();
    boolean negative = at < end && chars[at] == '-';
    if (negative) {
      at++;
    }
    int first = at;
    long units = 0;
    while (at < end && isDigit(chars[at])) {
      units = units * 10 + (chars[at++] - '0');
    }
    if (at == first || at - first + places > MAX_PLAIN_DIGITS) {
      return NOT_PLAIN;
    }
    if (at < end && (places == 0 || chars[at++] != '.')) {
      return NOT_PLAIN;
    }
    for (int place = 0; place < places; place++) {
      units = units * 10 + (at < end && isDigit(chars[at]) ? chars[at++] - '0' : 0);
    }
    if (at < end && chars[at] >= '5') {
      units++;
    }
    while (at < end && isDigit(chars[at])) {
      at++;
    }
    return at < end ? NOT_PLAIN : negative ? -units : units;
  }

  /// A counter: whole and not negative.
  public static long count(Slice text, String name) {
    long value = plain(text, 0);
    if (value == NOT_PLAIN) {
      requireAllDigits(text, name);
      String spelled = tidy(text, name);
      // A counter has no fraction, so "1,234" can only be grouped. "1.000" may be either.
      boolean grouped = EITHER_WAY.matcher(spelled).matches() && !spelled.endsWith(".000");
      try {
        value =
            (grouped ? new BigDecimal(spelled.replaceAll("[.,]", "")) : decimal(text, name, true))
                .longValueExact();
      } catch (ArithmeticException e) {
        throw new FormatException(name + " " + quote(text) + " is not a whole number below 2^63");
      }
    }
    if (value < 0) {
      throw new FormatException(name + " " + quote(text) + " is negative");
    }
    return value;
  }

  /// A quantity, or NaN if it is missing.
  public static double measure(Slice text, String name) {
    long micros = plain(text, 6);
    if (micros != NOT_PLAIN) {
      return micros / 1e6;
    }
    return isMissing(text) ? Double.NaN : decimal(text, name, false).doubleValue();
  }

  /// A decimal with either mark, and perhaps grouped digits or an exponent.
  ///
  /// @param dotMayGroup whether "1.500" could mean 1500 where this text comes from
  public static BigDecimal decimal(CharSequence text, String name, boolean dotMayGroup) {
    String spelled = withoutUnit(tidy(text, name), name);
    Matcher grouped = GROUPED.matcher(spelled);
    if (EITHER_WAY.matcher(spelled).matches()) {
      if (dotMayGroup || spelled.contains(",")) {
        throw new FormatException(
            "%s %s could be a fraction or thousands: write it without digit grouping, or with other than three decimals"
                .formatted(name, quote(text)));
      }
    } else if (grouped.matches()) {
      spelled = spelled.replace(grouped.group(1), "");
    }
    spelled = spelled.replace(',', '.');
    if (!DECIMAL.matcher(spelled).matches()) {
      throw notANumber(text, name);
    }
    return new BigDecimal(spelled);
  }

  /// An angle in 1e-7 degrees: decimal, or degrees, minutes and seconds, with a sign or a letter.
  ///
  /// @param hemispheres the positive letter and the negative one
  public static long degreesE7(Slice text, String name, String hemispheres) {
    long units = plain(text, 7);
    if (units != NOT_PLAIN) {
      return units;
    }
    String spelled = tidy(text, name).replace(',', '.').toUpperCase(Locale.ROOT);
    BigDecimal degrees =
        DECIMAL.matcher(spelled).matches()
            ? new BigDecimal(spelled)
            : sexagesimal(spelled, text, name, hemispheres);
    return saturated(degrees.movePointRight(7));
  }

  private static BigDecimal sexagesimal(
      String spelled, Slice text, String name, String hemispheres) {
    Matcher angle = ANGLE.matcher(spelled);
    if (!angle.matches()) {
      throw notANumber(text, name);
    }
    String sign = angle.group(1) + angle.group(5);
    if (sign.length() > 1 || !("+-" + hemispheres).contains(sign)) {
      throw new FormatException(
          "%s %s takes a sign, %c or %c"
              .formatted(name, quote(text), hemispheres.charAt(0), hemispheres.charAt(1)));
    }
    double minutes = angle.group(3) == null ? 0 : Double.parseDouble(angle.group(3));
    double seconds = angle.group(4) == null ? 0 : Double.parseDouble(angle.group(4));
    if (minutes >= 60 || seconds > 60) {
      throw notANumber(text, name);
    }
    BigDecimal degrees =
        new BigDecimal(angle.group(2)).add(BigDecimal.valueOf(minutes / 60 + seconds / 3600));
    return sign.equals("-") || sign.equals(hemispheres.substring(1)) ? degrees.negate() : degrees;
  }

  /// Whether a number is written as 52,2297.
  public static boolean hasDecimalComma(CharSequence text) {
    int at = !text.isEmpty() && text.charAt(0) == '-' ? 1 : 0;
    int first = at;
    while (at < text.length() && isDigit(text.charAt(at))) {
      at++;
    }
    return at > first
        && at + 1 < text.length()
        && text.charAt(at) == ','
        && isDigit(text.charAt(at + 1));
  }

  /// Rounded, and held within a range that a caller's own limits will refuse.
  static long saturated(BigDecimal value) {
    BigDecimal limit = BigDecimal.valueOf(Long.MAX_VALUE);
    return value.min(limit).max(limit.negate()).setScale(0, RoundingMode.HALF_UP).longValue();
  }

  /// Whether this is one of the usual ways to write "no value".
  public static boolean isMissing(CharSequence text) {
    int length = text.length();
    return length == 0
        || (length <= "unknown".length()
            && !isDigit(text.charAt(length - 1))
            && MISSING.matcher(text).matches());
  }

  /// Refuses the `3.56938E+14` that a spreadsheet makes of a long number, since its end is gone.
  public static void requireAllDigits(CharSequence text, String name) {
    int length = text.length();
    if (length > 4
        && text.charAt(length - 3) == '+'
        && ROUNDED_BY_SPREADSHEET.matcher(text).matches()) {
      throw new FormatException(
          name
              + " "
              + quote(text)
              + " has lost digits in a spreadsheet: format that column as text and export it again");
    }
  }

  /// Appends `units / 10^places`, without trailing zeros.
  public static StringBuilder appendDecimal(StringBuilder out, long units, int places) {
    long scale = Math.powExact(10L, places);
    long fraction = Math.abs(units % scale);
    out.append(units < 0 ? "-" : "").append(Math.abs(units / scale));
    if (fraction != 0) {
      int point = out.length();
      out.append(scale + fraction).setCharAt(point, '.');
      while (out.charAt(out.length() - 1) == '0') {
        out.setLength(out.length() - 1);
      }
    }
    return out;
  }

  public static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  /// Takes the `m` off `40 m` in `radius_m`. Any other unit stays, and is refused.
  private static String withoutUnit(String spelled, String name) {
    String suffix = name.substring(name.lastIndexOf('_') + 1);
    String unit = UNITS.getOrDefault(suffix, "");
    return spelled.endsWith(unit)
        ? spelled.substring(0, spelled.length() - unit.length()).strip()
        : spelled;
  }

  private static String tidy(CharSequence text, String name) {
    if (text.length() > MAX_CHARS) {
      throw notANumber(text, name);
    }
    String spelled =
        text.toString().replace('\u2212', '-').replace('\u2013', '-').replaceAll("\\h+", " ");
    return spelled.startsWith("'") ? spelled.substring(1) : spelled;
  }

  private static FormatException notANumber(CharSequence text, String name) {
    return new FormatException(name + " " + quote(text) + " is not a number");
  }

  /// For a value that is a help but no need: NaN if it is absent or no number.
  public static double orNaN(@Nullable String text) {
    try {
      return text == null || text.isBlank() ? Double.NaN : measure(Slice.of(text).trim(), "it");
    } catch (FormatException _) {
      return Double.NaN;
    }
  }
}
