package dev.waypost.formats.zone;

import static dev.waypost.formats.FormatException.quote;

import dev.waypost.formats.text.FieldNames;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/// Warns of a property that looks like a rule and is none, since its owner would otherwise wait for
/// alerts that never come. It is not taken for the rule: its unit is unknown, and it may be the
/// owner's own. Each name is looked at once in a file. For one thread.
final class MisspeltRules {
  private static final int MOST_NAMES = 1_000;

  private static final String TIME_UNIT =
      "(?:time|after|delay|threshold|limit)?(?:ms|millis|s|secs?|seconds|m|mins?|minutes|h|hours)?";
  private static final String MOMENT = "(?:at|on|date|time)?";

  /// @param names as [FieldNames#fold] leaves them
  /// @param rule the one that was probably meant
  private record Lookalikes(Pattern names, ZoneField rule) {
    Lookalikes(String names, ZoneField rule) {
      this(Pattern.compile(names), rule);
    }

    boolean include(String folded) {
      return names.matcher(folded).matches()
          || isOneSlipFrom(folded, rule.foldedNames().getFirst());
    }
  }

  private static final List<Lookalikes> ALL =
      List.of(
          new Lookalikes("(?:linger(?:ing)?|dwell|loiter(?:ing)?)" + TIME_UNIT, ZoneField.LINGER_S),
          new Lookalikes(
              "(?:exitmargin|exitbuffer|hysteresis)(?:m|meters|metres|km|ft)?|margin(?:m|meters|metres)",
              ZoneField.EXIT_MARGIN_M),
          new Lookalikes("crossed|detectcrossings?", ZoneField.CROSSINGS),
          new Lookalikes("linger(?:if|while|on)?silen(?:t|ce)", ZoneField.LINGER_WHEN_SILENT),
          new Lookalikes(
              "(?:effective|effectivefrom|validfrom|activefrom|starts)" + MOMENT,
              ZoneField.EFFECTIVE_AT),
          new Lookalikes(
              "(?:expires?|expiry|expiration|ends|(?:effective|valid|active)(?:until|to))"
                  + MOMENT
                  + "|ttls?",
              ZoneField.EFFECTIVE_UNTIL),
          new Lookalikes(
              "(?:only|for)?(?:devices|deviceids)|onlydevice(?:id)?", ZoneField.ONLY_DEVICES),
          new Lookalikes("silen(?:t|ce)after" + TIME_UNIT, ZoneField.SILENT_AFTER_S),
          new Lookalikes(
              "speeding(?:above|over)(?:mps|kmh|kph|mph)?|speedlimitmps",
              ZoneField.SPEEDING_ABOVE_MPS),
          new Lookalikes("(?:open|business|working|operating)hours", ZoneField.OPENING_HOURS));

  private final FieldNames<ZoneField> names;
  private final Set<String> seen = new HashSet<>();

  MisspeltRules(FieldNames<ZoneField> names) {
    this.names = names;
  }

  /// @param has whether this zone has a rule, beside which a lookalike is plainly something else
  void check(String property, Predicate<ZoneField> has, Consumer<String> warnings) {
    if (seen.size() >= MOST_NAMES
        || !seen.add(property)
        || names.find(property) != null
        || ZoneField.NAMES.field(property) != null) {
      return;
    }
    String folded = FieldNames.fold(property);
    ALL.stream()
        .filter(kind -> kind.include(folded) && !has.test(kind.rule))
        .findFirst()
        .ifPresent(
            kind ->
                warnings.accept(
                    "the property %s is kept, but decides no alert; did you mean %s?"
                        .formatted(quote(property), kind.rule.label())));
  }

  /// Whether one letter is added, missing, wrong, or swapped with the next.
  private static boolean isOneSlipFrom(String typed, String right) {
    int most = Math.min(typed.length(), right.length());
    int head = 0;
    while (head < most && typed.charAt(head) == right.charAt(head)) {
      head++;
    }
    int tail = 0;
    while (head + tail < most
        && typed.charAt(typed.length() - 1 - tail) == right.charAt(right.length() - 1 - tail)) {
      tail++;
    }
    String has = typed.substring(head, typed.length() - tail);
    String wants = right.substring(head, right.length() - tail);
    return (has.length() <= 1 && wants.length() <= 1)
        || (has.length() == 2 && wants.contentEquals(new StringBuilder(has).reverse()));
  }
}
