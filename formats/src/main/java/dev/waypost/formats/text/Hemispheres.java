package dev.waypost.formats.text;

import static dev.waypost.formats.FormatException.quote;

import dev.waypost.formats.FormatException;
import java.util.Locale;
import java.util.Map;

/// The letters N, S, E and W, where they stand apart from their degrees.
public final class Hemispheres {
  private static final Map<String, String> LETTERS =
      Map.of("NORTH", "N", "SOUTH", "S", "EAST", "E", "WEST", "W");

  private Hemispheres() {}

  /// Gives an angle the sign of `side`. Any other text there is passed over.
  ///
  /// @param hemispheres the positive letter and the negative one
  public static long signed(long degreesE7, String name, CharSequence side, String hemispheres) {
    int index = indexOf(side, hemispheres);
    if (index == 0 && degreesE7 < 0) {
      throw new FormatException(name + " is negative, but its hemisphere is " + quote(side));
    }
    return index == 1 ? -Math.abs(degreesE7) : degreesE7;
  }

  /// Whether the record has a letter after each of these columns. One alone could be a heading.
  public static boolean follow(CsvReader csv, int latColumn, int lonColumn) {
    return indexOf(csv.field(latColumn + 1), "NS") >= 0
        && indexOf(csv.field(lonColumn + 1), "EW") >= 0;
  }

  private static int indexOf(CharSequence side, String hemispheres) {
    if (side.isEmpty() || !Character.isLetter(side.charAt(0))) {
      return -1;
    }
    String word = side.toString().toUpperCase(Locale.ROOT);
    String letter = LETTERS.getOrDefault(word, word);
    return letter.length() == 1 ? hemispheres.indexOf(letter) : -1;
  }
}
