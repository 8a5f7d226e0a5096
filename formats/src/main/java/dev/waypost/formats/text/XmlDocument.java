package dev.waypost.formats.text;

import dev.waypost.formats.FormatException;
import java.io.IOException;
import java.io.Reader;
import java.util.List;

/// The text of one XML document, in an input where others may follow it. A parser reads ahead, so
/// no read goes past what could start the next document, or padding. Once the root has closed, that
/// is the end.
final class XmlDocument extends Reader {
  private static final List<String> STARTS =
      List.of("<?xml ", "<gpx", "<kml", "\ufeff", "\0", "\u001a");

  private final TextInput text;
  private boolean rootClosed;
  private long lineEnds;

  /// What the parser has read for its next event. It keeps a tag, a comment or a CDATA section
  /// whole.
  private long eventChars;

  XmlDocument(TextInput text) {
    this.text = text;
  }

  void beginEvent() {
    eventChars = 0;
  }

  void closeRoot() {
    rootClosed = true;
  }

  long lineEnds() {
    return lineEnds;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (text.peek(0) == TextInput.END || (rootClosed && mayStartDocument(0))) {
      return -1;
    }
    int most = Math.min(length, text.buffered());
    int count = 0;
    while (count < most && (count == 0 || !mayStartDocument(count))) {
      lineEnds += text.peek(count++) == '\n' ? 1 : 0;
    }
    eventChars += count;
    if (eventChars > Xml.MAX_TEXT_CHARS) {
      throw new FormatException(
          "a tag, comment or CDATA section of this XML is over the limit of 8 MiB");
    }
    return text.read(into, offset, count);
  }

  private boolean mayStartDocument(int at) throws IOException {
    for (String start : STARTS) {
      int same = 0;
      while (same < start.length() && text.peek(at + same) == start.charAt(same)) {
        same++;
      }
      if (same == start.length()) {
        return true;
      }
    }
    return false;
  }

  /// The parser closes its input at the end of a document.
  @Override
  public void close() {}
}
