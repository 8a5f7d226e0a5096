package dev.waypost.formats.text;

import dev.waypost.formats.FormatException;
import java.io.IOException;
import java.util.List;
import java.util.MissingResourceException;
import java.util.Objects;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/// Walks XML documents, one after another, by the local names of their elements. Never reads a DTD
/// or an entity.
public final class Xml {
  /// Room for the most vertices of a zone, with altitudes and every digit.
  public static final int MAX_TEXT_CHARS = 8 << 20;

  private final XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
  private final TextInput text;
  private final List<String> roots;
  private final String otherwise;
  private XmlDocument document;
  private XMLStreamReader reader;
  private long linesAbove;
  private int depth;
  private int documentsBefore;

  /// Stands on the first root element.
  ///
  /// @param otherwise what to say of a document whose root is none of `roots`
  public Xml(TextInput text, List<String> roots, String otherwise) throws IOException {
    this.text = text;
    this.roots = roots;
    this.otherwise = otherwise;
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    // Exports often use a prefix such as gx: without declaring it.
    factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
    // With no entities of a document's own, these limits could only count &amp; and its kin.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    linesAbove = text.line() - 1;
    beginDocument();
  }

  private void beginDocument() throws IOException {
    text.skipIndent();
    document = new XmlDocument(text);
    try {
      reader = factory.createXMLStreamReader(document);
    } catch (XMLStreamException e) {
      throw malformed(e);
    }
    nextBelow(0);
    if (!roots.contains(name())) {
      throw new FormatException("this XML is " + FormatException.quote(name()) + ", " + otherwise);
    }
  }

  /// Moves to the next element below the root, of this document or a later one.
  ///
  /// @return false at the end of the input
  public boolean next() throws IOException {
    while (!nextBelow(1)) {
      document.closeRoot();
      nextBelow(0);
      long line = text.line();
      if (text.skipPadding() == TextInput.END) {
        return false;
      }
      linesAbove += document.lineEnds() + text.line() - line;
      documentsBefore++;
      beginDocument();
    }
    return true;
  }

  public int documentsBefore() {
    return documentsBefore;
  }

  /// How many elements are open, the current one included.
  public int depth() {
    return depth;
  }

  /// Moves to the next element at any level within the one that is open at `outerDepth`.
  ///
  /// @return false once that one has closed
  public boolean nextBelow(int outerDepth) throws IOException {
    while (depth >= outerDepth && reader.getEventType() != XMLStreamConstants.END_DOCUMENT) {
      if (advance() == XMLStreamConstants.START_ELEMENT) {
        return true;
      }
    }
    return false;
  }

  public String name() {
    String name = reader.getLocalName();
    return name.substring(name.indexOf(':') + 1);
  }

  public @Nullable String attribute(String name) {
    return reader.getAttributeValue(null, name);
  }

  /// All the text within the current element, trimmed. Moves to its end.
  public String text() throws IOException {
    StringBuilder inside = new StringBuilder();
    int own = depth;
    while (depth >= own) {
      int event = advance();
      if (event == XMLStreamConstants.CHARACTERS || event == XMLStreamConstants.CDATA) {
        inside.append(reader.getTextCharacters(), reader.getTextStart(), reader.getTextLength());
      }
      if (inside.length() > MAX_TEXT_CHARS) {
        throw new FormatException(
            "line " + line() + ": an element holds more than the limit of 8 MiB of text");
      }
    }
    return inside.toString().strip();
  }

  public long line() {
    return linesAbove + reader.getLocation().getLineNumber();
  }

  private int advance() throws IOException {
    try {
      document.beginEvent();
      int event = reader.next();
      if (event == XMLStreamConstants.START_ELEMENT) {
        depth++;
      } else if (event == XMLStreamConstants.END_ELEMENT) {
        depth--;
      }
      return event;
    } catch (XMLStreamException e) {
      throw malformed(e);
    } catch (MissingResourceException e) {
      // The JDK's parser has no words for some of its own complaints.
      throw new FormatException("line " + line() + ": malformed XML: " + e.getKey());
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
