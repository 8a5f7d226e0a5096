package dev.waypost.formats;

import java.io.IOException;
import java.util.Objects;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.io.input.ProxyReader;
import org.jspecify.annotations.Nullable;

/// Walks an XML document by the local names of its elements. Never reads a DTD or an entity.
final class Xml {
  private static final int MAX_TEXT_CHARS = ZoneDraft.MAX_SHAPE_CHARS;

  private final XMLStreamReader reader;
  private final long linesAbove;
  private int depth;

  /// What the parser has read for its next event. It keeps a tag, a comment or a CDATA section
  /// whole.
  private long eventChars;

  /// Stands on the root element.
  Xml(TextInput text) throws IOException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    // Exports often use a prefix such as gx: without declaring it.
    factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
    // With no entities of a document's own, these limits could only count &amp; and its kin.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    linesAbove = text.line() - 1;
    text.skipIndent();
    try {
      reader =
          factory.createXMLStreamReader(
              new ProxyReader(text) {
                @Override
                protected void afterRead(int count) {
                  eventChars += count;
                  if (eventChars > MAX_TEXT_CHARS) {
                    throw new FormatException(
                        "a tag, comment or CDATA section of this XML is over the limit of 8 MiB");
                  }
                }
              });
    } catch (XMLStreamException e) {
      throw malformed(e);
    }
    nextBelow(0);
  }

  /// How many elements are open, the current one included.
  int depth() {
    return depth;
  }

  /// Moves to the next element at any level within the one that is open at `outerDepth`.
  ///
  /// @return false once that one has closed
  boolean nextBelow(int outerDepth) throws IOException {
    while (depth >= outerDepth && reader.getEventType() != XMLStreamConstants.END_DOCUMENT) {
      if (advance() == XMLStreamConstants.START_ELEMENT) {
        return true;
      }
    }
    return false;
  }

  String name() {
    String name = reader.getLocalName();
    return name.substring(name.indexOf(':') + 1);
  }

  @Nullable String attribute(String name) {
    return reader.getAttributeValue(null, name);
  }

  /// All the text within the current element, trimmed. Moves to its end.
  String text() throws IOException {
    StringBuilder text = new StringBuilder();
    int own = depth;
    while (depth >= own) {
      int event = advance();
      if (event == XMLStreamConstants.CHARACTERS || event == XMLStreamConstants.CDATA) {
        text.append(reader.getTextCharacters(), reader.getTextStart(), reader.getTextLength());
      }
      if (text.length() > MAX_TEXT_CHARS) {
        throw new FormatException(
            "line " + line() + ": an element holds more than the limit of 8 MiB of text");
      }
    }
    return text.toString().strip();
  }

  long line() {
    return linesAbove + reader.getLocation().getLineNumber();
  }

  private int advance() throws IOException {
    try {
      eventChars = 0;
      int event = reader.next();
      if (event == XMLStreamConstants.START_ELEMENT) {
        depth++;
      } else if (event == XMLStreamConstants.END_ELEMENT) {
        depth--;
      }
      return event;
    } catch (XMLStreamException e) {
      throw malformed(e);
    }
  }

  private FormatException malformed(XMLStreamException e) throws IOException {
    if (e.getNestedException() instanceof IOException unreadable) {
      throw unreadable;
    }
    String cause = Objects.toString(e.getMessage()).replaceFirst("(?s).*Message: ", "");
    long line = linesAbove + (e.getLocation() == null ? 1 : e.getLocation().getLineNumber());
    return new FormatException("line " + line + ": malformed XML: " + cause);
  }
}
