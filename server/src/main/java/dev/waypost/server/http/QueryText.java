package dev.waypost.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/// The parameters in a URL's query or in a form.
public final class QueryText {
  private static final Pattern STRAY_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

  private QueryText() {}

  /// As [#decode], but a percent sign that begins no escape, as in `batt=80%`, stands for itself.
  public static Map<String, List<String>> decodeLeniently(String text) {
    return decode(STRAY_PERCENT.matcher(text).replaceAll("%25"));
  }

  /// Netty reads a request's line as Latin-1, and curl sends a query's UTF-8 unescaped. A query
  /// that is not UTF-8 stays as Netty read it, since a tracker's refused message is lost.
  public static String ofRequest(String query) {
    String text = new String(query.getBytes(ISO_8859_1), UTF_8);
    return text.indexOf('\ufffd') < 0 ? text : query;
  }

  /// @throws IllegalArgumentException if a % escape is malformed
  public static Map<String, List<String>> decode(String text) {
    return QueryStringDecoder.builder()
        .hasPath(false)
        .semicolonIsNormalChar(true)
        .maxParams(Integer.MAX_VALUE)
        .build(text)
        .parameters();
  }
}
