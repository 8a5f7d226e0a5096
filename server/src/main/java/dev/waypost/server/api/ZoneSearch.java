package dev.waypost.server.api;

import dev.waypost.formats.zone.KeptProperties;
import dev.waypost.geo.zone.Zone;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/// Picks the zones whose id or name holds some text, without regard to case or accents.
final class ZoneSearch {
  private static final Pattern ACCENTS = Pattern.compile("\\p{M}");

  private final String wanted;

  ZoneSearch(String text) {
    wanted = folded(text);
  }

  boolean matches(Zone zone) {
    return folded(zone.id()).contains(wanted) || folded(nameOf(zone)).contains(wanted);
  }

  private static String nameOf(Zone zone) {
    return KeptProperties.of(zone).path("name").asText();
  }

  private static String folded(String text) {
    String decomposed = Normalizer.normalize(text, Normalizer.Form.NFKD);
    // Unicode does not take these letters apart.
    return ACCENTS
        .matcher(decomposed)
        .replaceAll("")
        .toLowerCase(Locale.ROOT)
        .replace('ł', 'l')
        .replace('ø', 'o')
        .replace('đ', 'd')
        .replace('ħ', 'h')
        .replace('ı', 'i');
  }
}
