package dev.waypost.formats.value;

import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Ids in files, which have passed through editors, spreadsheets and the clipboard. Two that look
/// the same are one id.
public final class TypedIds {
  private static final Pattern OTHER_SPACE = Pattern.compile("[\\p{Zs}&&[^ ]]");

  /// Not the joiners, which change how Persian, Indic scripts and emoji look.
  private static final Pattern INVISIBLE = Pattern.compile("[\\u00ad\\u200b\\u2060\\ufeff]");

  private TypedIds() {}

  /// Returns `id` with accents composed (NFC), every kind of space made a plain one, and soft
  /// hyphens and zero-width spaces left out. ASCII stays as it is.
  public static String usualSpelling(String id) {
    String visible = INVISIBLE.matcher(id).replaceAll("");
    return Normalizer.normalize(OTHER_SPACE.matcher(visible).replaceAll(" "), Normalizer.Form.NFC);
  }

  /// Each id as it is and in its usual spelling, for choosing devices that may be yet to report. A
  /// tracker's positions would come under the first, and a file's under the second.
  public static List<String> bothSpellings(List<String> ids) {
    return ids.stream().flatMap(id -> Stream.of(id, usualSpelling(id))).distinct().toList();
  }

  /// Returns `id` with all but plain ASCII as code points, so that its spelling shows.
  public static String spelledOut(String id) {
    return id.codePoints()
        .mapToObj(c -> c <= '~' ? Character.toString(c) : "<U+%04X>".formatted(c))
        .collect(Collectors.joining());
  }
}
