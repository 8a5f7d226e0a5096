package dev.waypost.formats.position;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.value.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads a line that a program wrote: one JSON object with no nesting, escapes or exponents. It
/// expects each line to name its members as the last did, and so takes a fraction of a parser's
/// time. Anything else is left to the parser, which must read these lines just the same.
final class FlatObjects {
  private static final int MAX_MEMBERS = 32;
  private static final int MAX_TOKEN_CHARS = 300;
  private static final int FAILED = Integer.MAX_VALUE;
  private static final char[][] WORDS = {
    "null".toCharArray(), "true".toCharArray(), "false".toCharArray()
  };

  /// @param quoted the name with both its quotes
  /// @param mark the name, if its value may show the object to be of a [Dialect]
  /// @param foreign the name, if some dialect reads it
  private record Member(
      char[] quoted,
      FieldNames.@Nullable Match<PositionField> match,
      @Nullable String mark,
      @Nullable String foreign) {}

  private final FieldNames<PositionField> names;
  private final @Nullable Member[] expected = new Member[MAX_MEMBERS];

  /// For lines that leave some members out, and so have the others elsewhere.
  private final List<Member> met = new ArrayList<>();

  private final Slice value = new Slice();
  private final ForeignMembers foreign = new ForeignMembers();
  private char[] chars = {};

  /// Whether the line has shown that it may be of a dialect.
  private boolean marked;

  /// Where the closing brace is. It stops every scan but that of a string.
  private int end;

  FlatObjects(FieldNames<PositionField> names) {
    this.names = names;
  }

  /// Returns false if the line is not such an object, and may then have set some fields.
  boolean read(Slice line, PositionBuilder row) {
    chars = line.array();
    end = line.end() - 1;
    int start = line.start();
    marked = false;
    return start < end
        && chars[start] == '{'
        && chars[end] == '}'
        && (readMembers(start, row) || (marked && readMarked(start, row)));
  }

  /// Reads it again, with the members that dialects want. One that gives no row is left as well.
  private boolean readMarked(int start, PositionBuilder row) {
    row.clear();
    foreign.clear();
    if (!readMembers(start, row)) {
      return false;
    }
    Dialect dialect = foreign.dialect(row);
    try {
      return dialect == null || dialect.read(foreign, row);
    } catch (FormatException _) {
      return false;
    }
  }

  private boolean readMembers(int start, PositionBuilder row) {
    int at = start;
    for (int index = 0; index < MAX_MEMBERS; index++) {
      at = afterSpaces(at + 1);
      Member member = member(index, at);
      if (member == null) {
        return false;
      }
      at = afterSpaces(at + member.quoted().length);
      at = chars[at] == ':' ? readValue(afterSpaces(at + 1), member, row) : FAILED;
      if (at >= end || chars[at] != ',') {
        return at == end;
      }
    }
    return false;
  }

  private @Nullable Member member(int index, int at) {
    Member known = expected[index];
    if (known != null && isAt(at, known.quoted())) {
      return known;
    }
    for (Member other : met) {
      if (isAt(at, other.quoted())) {
        expected[index] = other;
        return other;
      }
    }
    int after = chars[at] == '"' ? afterString(at) : FAILED;
    if (after == FAILED) {
      return null;
    }
    String name = new String(chars, at + 1, after - at - 2);
    var member =
        new Member(
            Arrays.copyOfRange(chars, at, after),
            names.find(name),
            ForeignMembers.mayMark(name) ? name : null,
            ForeignMembers.isWanted(name) ? name : null);
    if (met.size() == MAX_MEMBERS) {
      met.clear();
    }
    met.add(member);
    expected[index] = member;
    return member;
  }

  /// Returns where the next token starts.
  private int readValue(int at, Member member, PositionBuilder row) {
    char first = chars[at];
    int quotes = first == '"' ? 1 : 0;
    int after = first == '"' ? afterString(at) : first <= '9' ? afterNumber(at) : afterWord(at);
    if (after - at > MAX_TOKEN_CHARS || after == FAILED) {
      return FAILED;
    }
    value.wrap(chars, at + quotes, after - quotes);
    if (!marked && member.mark() != null && ForeignMembers.marks(member.mark(), value)) {
      marked = true;
      return FAILED;
    }
    if (marked && member.foreign() != null && first != 'n') {
      foreign.put(member.foreign(), value.toString());
    }
    FieldNames.Match<PositionField> match = member.match();
    if (match != null && first != 'n') {
      row.set(match.field(), match.rank(), value);
    } else if (match != null) {
      row.setEmpty(match.field(), match.rank());
    }
    return afterSpaces(after);
  }

  private int afterString(int quote) {
    int stop = Math.min(end, quote + MAX_TOKEN_CHARS);
    for (int at = quote + 1; at < stop; at++) {
      char c = chars[at];
      if (c == '"') {
        return at + 1;
      }
      if (c < ' ' || c == '\\') {
        break;
      }
    }
    return FAILED;
  }

  private int afterNumber(int start) {
    int at = chars[start] == '-' ? start + 1 : start;
    at = chars[at] == '0' ? at + 1 : afterDigits(at);
    return at != FAILED && chars[at] == '.' ? afterDigits(at + 1) : at;
  }

  private int afterDigits(int start) {
    int at = start;
    while (chars[at] >= '0' && chars[at] <= '9') {
      at++;
    }
    return at == start ? FAILED : at;
  }

  private int afterWord(int at) {
    for (char[] word : WORDS) {
      if (isAt(at, word)) {
        return at + word.length;
      }
    }
    return FAILED;
  }

  private int afterSpaces(int start) {
    int at = start;
    while (chars[at] == ' ') {
      at++;
    }
    return at;
  }

  private boolean isAt(int at, char[] text) {
    return at + text.length <= end
        && Arrays.equals(chars, at, at + text.length, text, 0, text.length);
  }
}
