package dev.waypost.formats.text;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// Splits delimited text into records, in place. Unlike a general CSV parser it recovers from a
/// stray quote: that line alone is lost, not everything up to the next quote.
public final class CsvReader {
  /// The cause for a record that [#mayBeComment].
  public static final String COMMENT_OR_ROW =
      "this is either a row that is commented out, or one whose id begins \"# \": delete it, or put quotes round the id";

  private static final char[] DELIMITERS = {',', ';', '\t', '|'};
  private static final int MAX_LINES_ABOVE_HEADER = 30;

  /// A word beside others, a day or a time. No id or coordinate has one, apart from WKT.
  private static final Pattern OF_A_TITLE =
      Pattern.compile("\\p{L}{3}[\\s:=]|\\s\\p{L}{3}|\\d[-./]\\d\\d?[-./]\\d|\\d:\\d\\d");

  private static final int MAX_HEADER_CHARS = 1 << 16;
  private static final int MAX_LATER_HEADER_CHARS = 4096;
  private static final int MAX_FIELDS = 4096;
  private static final String[] TOTALS = {"Total", "TOTAL", "Totals", "Grand Total", "Sum"};

  private final TextInput text;
  private final int maxRecordChars;
  private final HeaderRule<?> rule;
  private final Slice view = new Slice();
  private char delimiter = ',';
  private List<String> header = List.of();
  private boolean hasRowsUnderHeader;
  private boolean mayBeComment;

  // The current record, as offsets from the start of its first line.
  private int[] starts = new int[16];
  private int[] ends = new int[16];
  private int fields;
  private int recordEnd = -1;
  private int innerLines;
  private boolean hasEscapes;
  private long linesInsideFields;

  public CsvReader(TextInput text, int maxRecordChars, HeaderRule<?> rule) {
    this.rule = rule;
    this.text = text;
    this.maxRecordChars = maxRecordChars;
  }

  /// Finds the delimiter and the header: the first line, below any titles, that the rule accepts.
  /// Failing that, [#header] is the line that looks most like one, for the caller's message.
  public boolean findHeader() throws IOException {
    List<String> widest = List.of();
    List<Passed> passed = new ArrayList<>();
    for (int tried = 0; tried < MAX_LINES_ABOVE_HEADER; tried++) {
      if (text.skipBlanks() == TextInput.END) {
        break;
      }
      // Names are known without their punctuation, so `Device;Name` could pass for one of them.
      for (boolean mayHoldDelimiters : new boolean[] {false, true}) {
        for (char candidate : DELIMITERS) {
          delimiter = candidate;
          header = tryLine();
          if (rule.isHeader(mayHoldDelimiters && header.size() > 1 ? header : undividedNames())) {
            requireNoRowAmong(passed);
            return true;
          }
          if (mayHoldDelimiters && !header.isEmpty()) {
            passed.add(new Passed(line(), candidate, header));
          }
          widest = header.size() > widest.size() ? header : widest;
        }
      }
      text.skipLine(0);
    }
    header = widest;
    return false;
  }

  private record Passed(long line, char delimiter, List<String> values) {}

  /// A log that was rotated or cut begins with rows, whose columns need not be this header's.
  private void requireNoRowAmong(List<Passed> titles) {
    for (Passed title : titles) {
      if (title.delimiter == delimiter
          && 2 * title.values.size() > header.size()
          && !title.values.getFirst().startsWith("#")
          && rule.givesPlace(
              title.values.stream().map(CsvReader::unlessOfATitle).toList(), header)) {
        throw new FormatException(
            "line %d looks like a row, but the first header is on line %d: put a header above it"
                .formatted(title.line, line()));
      }
    }
  }

  private static String unlessOfATitle(String value) {
    return OF_A_TITLE.matcher(value).find() && value.indexOf('(') < 0 ? "" : value;
  }

  private List<String> undividedNames() throws IOException {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < header.size(); i++) {
      names.add(mayBeSeveral(i) ? "" : header.get(i));
    }
    return names;
  }

  /// Whether the current record is one value, which another delimiter would divide.
  public boolean mayHaveOtherDelimiter() throws IOException {
    return fields == 1 && mayBeSeveral(0);
  }

  private boolean mayBeSeveral(int column) throws IOException {
    Slice value = text.view(view, starts[column], ends[column]);
    return value.chars().anyMatch(c -> String.valueOf(DELIMITERS).indexOf(c) >= 0)
        && !isQuoted(column);
  }

  private List<String> tryLine() throws IOException {
    try {
      split(MAX_HEADER_CHARS);
    } catch (FormatException notWithThisDelimiter) {
      return List.of();
    }
    return values();
  }

  private List<String> values() {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < fields; i++) {
      names.add(field(i).toString());
    }
    return names;
  }

  public List<String> header() {
    return header;
  }

  /// Whether the file was saved where the decimal mark is a comma, going by its delimiter.
  public boolean isSemicolonSeparated() {
    return delimiter == ';';
  }

  /// Moves to the next record, past blank rows, comments and headers. The last of those is the
  /// [#header] from then on.
  ///
  /// @throws FormatException if that record is malformed; the next call goes on after it
  public boolean next() throws IOException {
    do {
      linesInsideFields += innerLines;
      text.skipLine(recordEnd);
      mayBeComment = isComment();
      while (mayBeComment && !isShapedLikeRow()) {
        text.skipLine(0);
        mayBeComment = isComment();
      }
      if (text.peek(0) == TextInput.END) {
        recordEnd = 0;
        innerLines = 0;
        return false;
      }
      split(maxRecordChars);
      if (hasEscapes) {
        unescape();
      }
    } while (!mayBeComment && (isFiller() || takeHeader()));
    if (isTotals()) {
      throw new FormatException("the last row looks like a spreadsheet's totals: delete it");
    }
    for (int i = header.size(); i < fields; i++) {
      if (!field(i).isEmpty()) {
        throw new FormatException(
            "%d values under %d column names: put quotes round a value that holds '%c'"
                .formatted(fields, header.size(), delimiter));
      }
    }
    return true;
  }

  /// The line that the current record starts on.
  public long line() {
    return text.line() + linesInsideFields;
  }

  /// A value of the current record, trimmed; empty if the record is shorter. The view is reused.
  public Slice field(int column) {
    return column < fields
        ? text.view(view, starts[column], ends[column]).trim()
        : text.view(view, 0, 0);
  }

  /// As [#field], but all that stands between quotes is kept.
  public Slice verbatimField(int column) throws IOException {
    return isQuoted(column) ? text.view(view, starts[column], ends[column]) : field(column);
  }

  public boolean isQuoted(int column) throws IOException {
    return column < fields && starts[column] > 0 && text.peek(starts[column] - 1) == '"';
  }

  /// `#7` may be an id, and so may `# 7` in a column that is itself called `#`.
  private boolean isComment() throws IOException {
    return text.peek(0) == '#' && text.peek(1) == ' ' && !header.getFirst().equals("#");
  }

  /// Whether a comment is also a whole row, with an id or a name in its first column.
  private boolean isShapedLikeRow() throws IOException {
    if (!rule.isIdColumn(header.getFirst())) {
      return false;
    }
    try {
      split(Math.min(text.lineEnd(0, maxRecordChars) + 1, maxRecordChars));
    } catch (FormatException notARow) {
      return false;
    }
    // A wide header must not be gone through for each of many short comments.
    return fields <= header.size()
        && 2 * fields > header.size()
        && rule.givesPlace(values(), header);
  }

  /// Whether the current record is either a row whose id begins `# `, or one that is commented out.
  public boolean mayBeComment() {
    return mayBeComment;
  }

  /// Takes up the header of another file that was joined on.
  private boolean takeHeader() {
    for (int i = 0; i < fields; i++) {
      Slice value = field(i);
      if (!value.isEmpty() && Numbers.isDigit(value.charAt(0))) {
        hasRowsUnderHeader = true;
        return false;
      }
    }
    if (recordEnd > MAX_LATER_HEADER_CHARS) {
      return false;
    }
    List<String> line = values();
    if (!rule.isHeader(line)) {
      return false;
    }
    boolean wasTitle = !hasRowsUnderHeader && filled(header) == 1 && filled(line) > 1;
    if (!wasTitle
        && (rule.mayBeRow(line, header) || (!hasRowsUnderHeader && rule.isLabels(line, header)))) {
      return false;
    }
    header = line;
    hasRowsUnderHeader = false;
    return true;
  }

  private static long filled(List<String> line) {
    return line.stream().filter(name -> !name.isEmpty()).count();
  }

  private boolean isFiller() {
    if (fields == 1 && !field(0).isEmpty() && field(0).charAt(0) == '#') {
      return true;
    }
    boolean blank = true;
    boolean headerAgain = true;
    for (int i = 0;
        (blank && i < fields) || (headerAgain && i < Math.max(fields, header.size()));
        i++) {
      Slice value = field(i);
      blank &= value.isEmpty();
      headerAgain &= i < header.size() && header.get(i).contentEquals(value);
    }
    hasRowsUnderHeader &= !headerAgain;
    return blank || headerAgain;
  }

  /// Sums of coordinates can be in range, and would pass for a place.
  private boolean isTotals() throws IOException {
    Slice first = field(0);
    boolean labelled = false;
    for (String label : TOTALS) {
      labelled |= label.length() == first.length() && label.contentEquals(first);
    }
    return labelled
        && text.peek(text.afterLineEnd(recordEnd)) == TextInput.END
        && IntStream.range(0, header.size()).anyMatch(column -> field(column).isEmpty())
        && !isOperatorsRow();
  }

  /// An operator may be called Total. Its rows name their device or zone, and a sum does not.
  private boolean isOperatorsRow() {
    return rule.isOperatorColumn(header.getFirst())
        && IntStream.range(0, header.size())
            .filter(column -> rule.isMainIdColumn(header.get(column)))
            .noneMatch(column -> field(column).isEmpty());
  }

  private void split(int maxChars) throws IOException {
    fields = 0;
    innerLines = 0;
    hasEscapes = false;
    recordEnd = 0;
    int lineEnd = text.lineEnd(0, maxChars);
    requireShorter(lineEnd, maxChars);
    int linesInside = 0;
    int at = 0;
    while (true) {
      int first = at;
      while (first < lineEnd && text.peek(first) == ' ') {
        first++;
      }
      if (first < lineEnd && text.peek(first) == '"') {
        int close = closingQuote(first + 1, maxChars);
        while (lineEnd < close) {
          lineEnd = text.lineEnd(text.afterLineEnd(lineEnd), maxChars);
          linesInside++;
        }
        add(first + 1, close);
        at = endOfField(close + 1, lineEnd);
        if (!text.view(view, close + 1, at).trim().isEmpty()) {
          throw strayQuote();
        }
      } else {
        at = endOfField(at, lineEnd);
        add(first, at);
      }
      if (at++ == lineEnd) {
        break;
      }
    }
    requireShorter(lineEnd, maxChars);
    recordEnd = lineEnd;
    innerLines = linesInside;
  }

  private static void requireShorter(int chars, int maxChars) {
    if (chars >= maxChars) {
      throw new FormatException("the row is longer than " + maxChars + " characters");
    }
  }

  private int endOfField(int from, int lineEnd) {
    Slice rest = text.view(view, from, lineEnd);
    char[] chars = rest.array();
    int i = rest.start();
    while (i < rest.end() && chars[i] != delimiter) {
      i++;
    }
    return from + i - rest.start();
  }

  private int closingQuote(int from, int maxChars) throws IOException {
    for (int at = from; at < maxChars; at++) {
      int c = text.peek(at);
      if (c == TextInput.END) {
        break;
      }
      if (c == '"') {
        if (text.peek(at + 1) != '"') {
          return at;
        }
        hasEscapes = true;
        at++;
      }
    }
    throw strayQuote();
  }

  private void add(int start, int end) {
    if (fields == starts.length) {
      if (fields == MAX_FIELDS) {
        throw new FormatException("the row has more than " + MAX_FIELDS + " values");
      }
      starts = Arrays.copyOf(starts, fields * 2);
      ends = Arrays.copyOf(ends, fields * 2);
    }
    starts[fields] = start;
    ends[fields++] = end;
  }

  /// Halves the doubled quotes of quoted values, where they lie.
  private void unescape() throws IOException {
    for (int f = 0; f < fields; f++) {
      if (isQuoted(f)) {
        Slice value = text.view(view, starts[f], ends[f]);
        char[] chars = value.array();
        int to = value.start();
        int from = to;
        while (from < value.end()) {
          char c = chars[from];
          chars[to++] = c;
          from += c == '"' ? 2 : 1;
        }
        ends[f] -= value.end() - to;
      }
    }
  }

  private static FormatException strayQuote() {
    return new FormatException("a value starts with a quote but does not end with one");
  }
}
