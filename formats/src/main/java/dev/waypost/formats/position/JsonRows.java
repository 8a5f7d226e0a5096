package dev.waypost.formats.position;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Slice;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/// Positions from JSON: an object, an array, `{"positions": [...]}`, or one object a line.
///
/// In the last form each line is read by itself, so broken syntax costs that line alone. So it does
/// where such lines lie in a wrapper. In the others it ends the reading, since nothing says where
/// the next row starts.
final class JsonRows implements PositionRows {
  private static final Set<String> GOOGLE_LISTS =
      Set.of("locations", "timelineObjects", "semanticSegments");

  /// It leaves the parser room for the rows' own depth.
  private static final int MOST_LEVELS_RESUMED = LenientJson.MAX_DEPTH / 4;

  private final TextInput text;
  private final PositionOptions options;
  private final FieldNames<PositionField> names;
  private final FieldNames<PositionField> plainNames;
  private final FlatObjects flat;
  private final BrokenHead brokenHead;
  private final ForeignMembers foreign = new ForeignMembers();
  private final JsonLines.Rereading rereading = new JsonLines.Rereading();
  private final Slice view = new Slice();
  private @Nullable JsonParser parser;
  private @Nullable Wrapper wrapper;
  private boolean byLine;

  /// What the parser reads, if that is a wrapper with rows on lines of their own.
  private @Nullable JsonLines lines;

  /// A broken wrapper that the rows to come may or may not belong to.
  private @Nullable Wrapper doubted;

  /// Where the parser's text starts, and where the outermost wrapper does.
  private long firstLine;

  private long wrapperLine;

  /// The last line from which the parser has taken something, and whether it is inside a row.
  private long usedLine;

  private boolean inRow;

  /// Whether the last object is the first thing on its line, and whether it has no indent.
  private boolean beginsLine;

  private boolean atMargin;

  /// Whether the last row took several lines. If it was cut short, it may have swallowed others.
  private boolean spansLines;

  /// Whether the parser began among a wrapper's rows, and so cannot number them.
  private boolean resumed;

  /// The token that follows the start of a wrapper's array, which has been read already.
  private @Nullable JsonToken firstItem;

  /// Whether the last object gave its device under a name that can mean nothing else.
  private boolean plainDevice;

  /// What is known of the members after each wrapper's rows, or else where to note them.
  private @Nullable LateMembers late;

  private boolean notesLate;
  private int wrappers;
  private int lineEnd = -1;
  private long line;
  private int item = -1;

  JsonRows(TextInput text, PositionOptions options) throws IOException {
    this.text = text;
    this.options = options;
    names = options.names();
    plainNames = options.plainNames();
    flat = new FlatObjects(names);
    brokenHead = new BrokenHead(names);
    firstLine = text.line();
    byLine = JsonLayout.isOfLines(text);
    if (!byLine) {
      parser = LenientJson.FACTORY.createParser(text);
    }
  }

  void lookAheadIn(IOSupplier<TextInput> again) {
    late = new LateMembers(again, options);
  }

  JsonRows noting(LateMembers members) {
    notesLate = true;
    late = members;
    return this;
  }

  @Override
  public boolean next(PositionBuilder row, Consumer<BadRow> refused) throws IOException {
    while (true) {
      if (parser == null) {
        Slice content = nextLine(refused);
        if (content == null) {
          return false;
        }
        if (doubted == null && flat.read(content, row)) {
          return true;
        }
        row.clear();
        parser = parserOfLine();
      }
      JsonParser json = parser;
      try {
        if (nextObject(json, row, refused)) {
          return true;
        }
        if (!byLine) {
          return false;
        }
      } catch (JsonProcessingException e) {
        row.clear();
        if (byLine) {
          passBrokenLine(json, e, refused);
        } else {
          passBrokenRow(json, e, refused);
        }
        continue;
      }
      json.close();
      parser = null;
      wrapper = null;
    }
  }

  /// It reads that line alone, unless a wrapper of many lines begins there.
  private JsonParser parserOfLine() throws IOException {
    if (JsonLayout.beginsWrapperOfManyLines(text, lineEnd)) {
      lineEnd = -1;
      return beginLines("");
    }
    Slice content = lineContent();
    return LenientJson.FACTORY.createParser(content.array(), content.start(), content.length());
  }

  private Slice lineContent() {
    Slice content = text.view(view, 0, lineEnd).trim();
    boolean endsInComma = !content.isEmpty() && content.charAt(content.length() - 1) == ',';
    return content.wrap(content.array(), content.start(), content.end() - (endsInComma ? 1 : 0));
  }

  private void passBrokenLine(JsonParser json, JsonProcessingException e, Consumer<BadRow> refused)
      throws IOException {
    Slice content = text.view(view, 0, lineEnd).trim();
    char last = content.charAt(content.length() - 1);
    boolean leftOpen = JsonLines.openBrackets(content) > 0;
    int end = lineEnd;
    lineEnd = -1;
    boolean entered = wrapper != null;
    if (wrapper != null && leftOpen) {
      wrapper.hasRowLines |= last == '[';
    } else {
      wrapper = null;
    }
    boolean endsBetweenRows = !inRow && e instanceof JsonEOFException;
    if (!entered) {
      doubtAfterBrokenHead(end);
    }
    text.skipLine(end);
    goOn(json);
    if (byLine || !endsBetweenRows) {
      refused.accept(refusal(LenientJson.cause(e)));
    }
  }

  /// The line that ends here is no row. It may be a part of a wrapper's head.
  private void doubtAfterBrokenHead(int end) throws IOException {
    String content = text.view(view, 0, end).trim().toString();
    brokenHead.add(line, content);
    if (brokenHead.namesRowsAndOwner()
        && (content.endsWith("[")
            || JsonLines.sequel(text, text.afterLineEnd(end)) == JsonLines.Sequel.ARRAY)) {
      doubted = Wrapper.unread(brokenHead.named(), options);
      wrapperLine = line;
    }
  }

  private JsonParser beginLines(String opening) throws IOException {
    byLine = false;
    resumed = !opening.isEmpty();
    firstLine = text.line();
    usedLine = firstLine - 1;
    lines = new JsonLines(text, opening);
    parser = LenientJson.FACTORY.createParser(lines);
    return parser;
  }

  private void passBrokenRow(JsonParser json, JsonProcessingException e, Consumer<BadRow> refused)
      throws IOException {
    long at = firstLine - 1 + json.currentLocation().getLineNr();
    long next = Math.max(usedLine, firstLine) + 1;
    next = inRow ? next : Math.max(next, text.line());
    if (lines == null || !lines.holds(next) || (spansLines && wrapper != null && !inRow)) {
      if (lines == null || !lines.hasEnded() || (!inRow && lines.lastObjectLine() > line)) {
        throw new FormatException("line " + at + ": " + LenientJson.cause(e));
      }
      refused.accept(new BadRow(inRow ? line : at, LenientJson.cause(e)));
      for (long swallowed = line + 1; swallowed <= lines.lastObjectLine(); swallowed++) {
        refused.accept(new BadRow(swallowed, "it lies within the broken row of line " + line));
      }
      while (text.peek(0) != TextInput.END) {
        text.skipLine(0);
      }
      goOn(json);
      return;
    }
    while (text.line() < next) {
      text.skipLine(0);
    }
    // The end of an inner wrapper that was in doubt has been taken for the outer one's.
    boolean endedEarly = resumed && doubted != null && !inRow && at == usedLine;
    if (wrapper == null && (endedEarly || JsonLines.sequel(text, 0) == JsonLines.Sequel.ARRAY)) {
      // Nothing says whose the next rows are, as when the head of a wrapper has broken.
      throw new FormatException("line " + at + ": " + LenientJson.cause(e));
    }
    // Otherwise the fault lies between rows, or in a line that will be read again.
    boolean losesRow = inRow || (at < next && !(e instanceof JsonEOFException));
    if (losesRow) {
      refused.accept(inRow ? refusal(LenientJson.cause(e)) : new BadRow(at, LenientJson.cause(e)));
    }
    if (wrapper != null && wrapper.outer == null) {
      wrapper.hasRowLines |= losesRow && (inRow ? line : at) > wrapperLine;
    }
    boolean open = !json.getParsingContext().inRoot();
    goOn(json);
    if (byLine && open && !losesRow) {
      refused.accept(
          new BadRow(wrapperLine, "malformed JSON: the wrapper that begins here is cut off"));
    }
  }

  /// Reads on from the start of a line: among the wrapper's rows if they plainly go on there.
  private void goOn(JsonParser broken) throws IOException {
    broken.close();
    firstItem = null;
    inRow = false;
    spansLines = false;
    while (wrapper != null && wrapper.outer != null && !wrapper.hasRowLines) {
      doubted = wrapper.isOnOneLine ? doubted : wrapper;
      wrapper = wrapper.outer;
    }
    if (wrapper != null && JsonLines.sequel(text, 0) == JsonLines.Sequel.ARRAY) {
      int levels = Math.min(wrapper.depth, MOST_LEVELS_RESUMED);
      JsonParser json = beginLines(("{\"" + Wrapper.MEMBER + "\":[").repeat(levels));
      while (json.getParsingContext().getNestingDepth() < 2 * levels) {
        json.nextToken();
      }
    } else if (wrapper != null
        && wrapper.outer != null
        && wrapper.outer.namesAnything()
        && text.skipBlanks() != TextInput.END) {
      throw new FormatException(
          "line %d: after the broken JSON before it, this may or may not lie in the wrapper of line %d"
              .formatted(text.line(), wrapperLine));
    } else {
      byLine = true;
      resumed = false;
      leaveWrapper(wrapper != null && wrapper.hasRowLines);
      lines = null;
      parser = null;
    }
  }

  private void leaveWrapper(boolean inDoubt) {
    doubted = inDoubt ? wrapper : doubted;
    wrapper = null;
  }

  /// A line after a wrapper that was cut off looks like its next row, but for the missing comma.
  private void checkRowLine() throws IOException {
    Wrapper open = wrapper;
    if (open == null || lines == null || !beginsLine) {
      return;
    }
    JsonLines.Sequel sequel = lines.afterLine();
    if (sequel == JsonLines.Sequel.ARRAY) {
      open.hasRowLines = true;
    } else if (sequel == JsonLines.Sequel.LINES) {
      leaveWrapper(open.hasRowLines);
    } else if (!open.hasRowLines) {
      leaveWrapper(true);
    }
  }

  @Override
  public BadRow refusal(String cause) {
    return new BadRow(line, item < 0 ? cause : "item " + (item + 1) + ": " + cause);
  }

  private @Nullable Slice nextLine(Consumer<BadRow> refused) throws IOException {
    while (true) {
      if (lineEnd >= 0) {
        text.skipLine(lineEnd);
        lineEnd = -1;
      }
      if (text.skipBlanks() == TextInput.END) {
        return null;
      }
      text.skipIndent();
      line = text.line();
      item = -1;
      lineEnd = text.lineEnd(0, PositionReader.MAX_ROW_CHARS);
      if (lineEnd < PositionReader.MAX_ROW_CHARS) {
        return lineContent();
      }
      refused.accept(
          refusal("the row is longer than " + PositionReader.MAX_ROW_CHARS + " characters"));
    }
  }

  private boolean nextObject(JsonParser json, PositionBuilder row, Consumer<BadRow> refused)
      throws IOException {
    for (JsonToken token = nextToken(json); token != null; token = nextToken(json)) {
      if (token == JsonToken.FIELD_NAME) {
        readAfterRows(json);
      } else if (token == JsonToken.END_OBJECT) {
        if (endWrapper(json, row, refused)) {
          return true;
        }
        row.clear();
      } else if (token == JsonToken.START_OBJECT) {
        if (readObject(json, row, refused)) {
          return true;
        }
        row.clear();
      } else if (token.isScalarValue()) {
        locate(json, json.getParsingContext());
        refused.accept(refusal("a position must be a JSON object"));
        if (byLine && item < 0) {
          doubtAfterBrokenHead(lineEnd);
          return false;
        }
      }
    }
    return false;
  }

  /// @return whether it has a fix of its own beside its rows, which is then in `row`
  private boolean endWrapper(JsonParser json, PositionBuilder row, Consumer<BadRow> refused) {
    boolean hasFix = wrapper != null && wrapper.giveOwnFix(row);
    if (wrapper != null && notesLate && late != null) {
      late.addEnd(wrapper.number);
    }
    wrapper = wrapper == null ? null : wrapper.outer;
    markUsed(json);
    if (!hasFix) {
      return false;
    }
    line = lineOfToken(json);
    item = -1;
    if (row.has(PositionField.TIME) || row.has(PositionField.SEQ)) {
      return true;
    }
    refused.accept(
        refusal("the lat and lon beside \"positions\" have no time or seq, so they may be no fix"));
    return false;
  }

  /// @return whether it is a row, and it is plain whose
  private boolean readObject(JsonParser json, PositionBuilder row, Consumer<BadRow> refused)
      throws IOException {
    long usedBefore = usedLine;
    locate(json, json.getParsingContext().getParent());
    beginsLine = line > usedBefore;
    atMargin = !byLine && json.currentTokenLocation().getColumnNr() == 1;
    inRow = true;
    boolean isRow = readMembers(json, row, refused);
    inRow = false;
    if (firstItem == null) {
      markUsed(json);
      spansLines = usedLine > line;
    }
    if (!isRow) {
      return false;
    }
    checkRowLine();
    if (doubted != null && doubted.wouldChange(row, plainDevice, wrapper)) {
      refused.accept(
          refusal(
              "the wrapper on line %d is broken, and this row may or may not have its operator or device"
                  .formatted(wrapperLine)));
      return false;
    }
    if (wrapper != null) {
      wrapper.hasPlainRows = true;
      wrapper.complete(row, plainDevice);
    }
    return true;
  }

  private void markUsed(JsonParser json) {
    if (lines != null) {
      usedLine = lineOfToken(json);
    }
  }

  private long lineOfToken(JsonParser json) {
    return byLine ? line : firstLine - 1 + json.currentTokenLocation().getLineNr();
  }

  private @Nullable JsonToken nextToken(JsonParser json) throws IOException {
    JsonToken token = firstItem != null ? firstItem : json.nextToken();
    firstItem = null;
    return token;
  }

  /// Reads a member of the wrapper.
  private void readAfterRows(JsonParser json) throws IOException {
    String name = json.currentName();
    FieldNames.Match<PositionField> match = names.find(name);
    JsonToken value = json.nextToken();
    if (wrapper == null
        || match == null
        || !value.isScalarValue()
        || value == JsonToken.VALUE_NULL) {
      json.skipChildren();
      return;
    }
    wrapper.noteAfterRows(match, json.getText());
    if (Wrapper.shares(match.field())) {
      if (notesLate && late != null) {
        late.add(wrapper.number, name, json.getText());
      } else if (late == null || !late.of(wrapper.number).containsKey(name)) {
        wrapper.requireNoNews(match.field(), json.getText(), plainNames.find(name) != null);
      }
    }
  }

  private void locate(JsonParser json, JsonStreamContext container) {
    item = container.inArray() && !resumed ? container.getCurrentIndex() : -1;
    line = lineOfToken(json);
    usedLine = line;
  }

  private void setLate(PositionBuilder before, String name, String value) {
    FieldNames.Match<PositionField> match = Objects.requireNonNull(names.find(name));
    before.set(match.field(), match.rank(), Slice.of(value));
    plainDevice |=
        match.field() == PositionField.DEVICE && !value.isBlank() && plainNames.find(name) != null;
  }

  /// A wrapper of many lines that is not indented lies in the open one, unless that was cut off
  /// before it. If nothing shows which, one that has no end was cut there if it had plain rows.
  private boolean followsCutWrapper(JsonParser json) throws IOException {
    if (wrapper == null || !atMargin || notesLate || (late != null && late.ends(wrapper.number))) {
      return false;
    }
    JsonLines.Sequel sequel =
        lines == null
            ? null
            : lines.afterWrapper(json.currentLocation().getCharOffset(), rereading);
    if (sequel == null && late != null && wrapper.hasPlainRows) {
      return true;
    }
    if (sequel == null && wrapper.namesAnything()) {
      throw new FormatException(
          "line %d: this wrapper may lie within that of line %d, or follow a cut in that one: indent it, or end that one"
              .formatted(line, wrapperLine));
    }
    return sequel == JsonLines.Sequel.LINES
        || (sequel == JsonLines.Sequel.NOTHING && wrapper.hasPlainRows);
  }

  /// At the start of the array. Returns false at its end instead, if it is empty.
  private boolean enterWrapper(JsonParser json, PositionBuilder before) throws IOException {
    wrapperLine = wrapper == null ? line : wrapperLine;
    boolean onOneLine = lines != null && lines.closesItsArrays();
    if (onOneLine) {
      checkRowLine();
    } else if (followsCutWrapper(json)) {
      leaveWrapper(false);
    }
    Wrapper outer = wrapper;
    wrappers++;
    if (late != null && !notesLate) {
      late.of(wrappers).forEach((name, value) -> setLate(before, name, value));
    }
    var entered = new Wrapper(wrappers, outer, before, plainDevice, options);
    entered.isOnOneLine = onOneLine;
    wrapper = entered; // Before the first row, which may be broken.
    markUsed(json);
    inRow = false;
    if (json.nextToken() == JsonToken.END_ARRAY) {
      wrapper = outer;
      inRow = true;
      return false;
    }
    firstItem = json.currentToken();
    entered.hasRowLines = lineOfToken(json) > usedLine;
    doubted = null;
    return true;
  }

  /// Reads to the end of the object, or into the array if it turns out to be a wrapper.
  ///
  /// @return whether it is a row
  private boolean readMembers(JsonParser json, PositionBuilder row, Consumer<BadRow> refused)
      throws IOException {
    String fault = null;
    boolean wrapsNothing = false;
    String nested = null;
    String unread = null;
    plainDevice = false;
    foreign.clear();
    FieldNames<PositionField> usable =
        wrapper != null && wrapper.hasPlainDevice() ? plainNames : names;
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      JsonToken value = json.nextToken();
      FieldNames.Match<PositionField> match = usable.find(name);
      if (value.isStructStart()) {
        if (value == JsonToken.START_ARRAY && name.equals(Wrapper.MEMBER)) {
          wrapsNothing = !enterWrapper(json, row);
          if (!wrapsNothing) {
            return false;
          }
        }
        if (name.equals("features")) {
          fault = "this is a GeoJSON collection, which is for zones, not positions";
        } else if (GOOGLE_LISTS.contains(name)) {
          unread = name;
        } else if (match != null && match.rank() == 0) {
          nested = match.field().label() + " must be text or a number";
        }
      } else if (match != null && value != JsonToken.VALUE_NULL) {
        char[] chars = json.getTextCharacters();
        int start = json.getTextOffset();
        row.set(match.field(), match.rank(), view.wrap(chars, start, start + json.getTextLength()));
        plainDevice |=
            match.field() == PositionField.DEVICE
                && !view.isEmpty()
                && plainNames.find(name) != null;
      } else if (match != null) {
        row.setEmpty(match.field(), match.rank());
      }
      foreign.take(name, json);
    }
    Dialect dialect = foreign.dialect(row);
    try {
      if (dialect != null && !dialect.read(foreign, row)) {
        return false;
      }
    } catch (FormatException e) {
      fault = e.getMessage();
    }
    fault = fault == null && dialect == null ? nested : fault;
    if (fault == null
        && unread != null
        && !row.has(PositionField.LAT)
        && !row.has(PositionField.VALID)) {
      fault =
          "positions under \"%s\", as in Google's location history, are not read: convert the file to CSV or GPX"
              .formatted(unread);
    }
    if (fault != null) {
      refused.accept(refusal(fault));
    }
    return fault == null && (!wrapsNothing || row.has(PositionField.LAT));
  }
}
