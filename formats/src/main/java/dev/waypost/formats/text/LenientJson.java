package dev.waypost.formats.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.formats.value.Slice;
import java.io.IOException;
import java.io.OutputStream;
import java.util.regex.Pattern;

/// JSON as people type it: comments, trailing commas and single quotes pass, since they have one
/// meaning. Nesting is bounded.
public final class LenientJson {
  /// A little more than a zone may take when it is stored.
  public static final int MAX_STRING_CHARS = 2_000_000;

  public static final int MAX_DEPTH = 64;
  public static final int SNIFFED_LINES = 4;
  public static final int SNIFFED_CHARS = 1 << 16;

  /// Not a CSV row that starts with a GUID in braces, nor a title in brackets.
  private static final Pattern OPENING =
      Pattern.compile("\\[\\s*($|[]{\\[\"'/\\d])|\\{(?![-\\p{XDigit}]{36})");

  /// Names a latitude and a longitude, and is neither a comment nor a piece of JSON.
  private static final Pattern CSV_HEADER =
      Pattern.compile("(?i)(?![#/])(?=.*lat)(?=.*(lon|lng))(?=.*[,;|\\t])[^{}:]*+");

  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
          .enable(JsonReadFeature.ALLOW_YAML_COMMENTS)
          .enable(JsonReadFeature.ALLOW_TRAILING_COMMA)
          .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES)
          .enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(JsonReadFeature.ALLOW_LEADING_PLUS_SIGN_FOR_NUMBERS)
          .enable(JsonReadFeature.ALLOW_LEADING_DECIMAL_POINT_FOR_NUMBERS)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
          .build();

  private LenientJson() {}

  /// Trees are for zones only, and building a mapper is slow, so positions never load this.
  public static final class Trees {
    /// Keeps every digit of a number that we only pass on. Writes members in order of name, so that
    /// a zone whose properties were only reordered is unchanged.
    public static final JsonMapper MAPPER =
        JsonMapper.builder(
                FACTORY
                    .copy()
                    .setStreamReadConstraints(
                        FACTORY
                            .streamReadConstraints()
                            .rebuild()
                            .maxStringLength(MAX_STRING_CHARS)
                            .build()))
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .build();

    private Trees() {}
  }

  public static JsonGenerator generator(OutputStream out) throws IOException {
    return FACTORY.createGenerator(out).setRootValueSeparator(null);
  }

  /// Whether the text is JSON, allowing for a comment or a broken line at its top.
  public static boolean isAhead(TextInput text) throws IOException {
    if (text.peek(0) == '{' && text.peek(1) == '"') {
      return true;
    }
    Slice line = new Slice();
    int at = 0;
    for (int i = 0; i < SNIFFED_LINES; i++) {
      int end = text.lineEnd(at, SNIFFED_CHARS);
      text.view(line, at, end).trim();
      if (OPENING.matcher(line).lookingAt()) {
        return true;
      }
      if (CSV_HEADER.matcher(line).matches()) {
        return false; // A pipe's next lines may be long in coming.
      }
      at = text.afterLineEnd(end);
    }
    return false;
  }

  /// The parser's complaint, without its advice to programmers.
  public static String cause(JsonProcessingException e) {
    return "malformed JSON: "
        + String.valueOf(e.getOriginalMessage())
            .replaceFirst(
                "(?s)( \\((start marker|for \\w+ starting)|, from `|: enable `|\\n).*", "")
            .replaceAll("\\p{Cc}", "?");
  }
}
