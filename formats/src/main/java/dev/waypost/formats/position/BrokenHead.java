package dev.waypost.formats.position;

import dev.waypost.formats.text.FieldNames;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// What the words of the latest run of broken JSON lines show of a wrapper's head.
final class BrokenHead {
  private static final Pattern WORD = Pattern.compile("\\w+");

  private final FieldNames<PositionField> names;
  private final Set<PositionField> named = EnumSet.noneOf(PositionField.class);
  private boolean namesRows;
  private long lastLine;

  BrokenHead(FieldNames<PositionField> names) {
    this.names = names;
  }

  void add(long line, String content) {
    if (line > lastLine + 1) {
      named.clear();
      namesRows = false;
    }
    lastLine = line;
    for (Matcher word = WORD.matcher(content); !namesRows && word.find(); ) {
      namesRows = word.group().equals(Wrapper.MEMBER);
      FieldNames.Match<PositionField> match = names.find(word.group());
      if (match != null && Wrapper.shares(match.field())) {
        named.add(match.field());
      }
    }
  }

  boolean namesRowsAndOwner() {
    return namesRows && !named.isEmpty();
  }

  /// The fields that it would have given to its rows.
  Set<PositionField> named() {
    return named;
  }
}
