package dev.waypost.cluster.query;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.MalformedException;
import java.util.Base64;
import java.util.function.Consumer;
import java.util.function.Function;

/// The text of cursors and page tokens: URL-safe Base64 of a kind, content and checksum. One that
/// was cut short, mistyped or meant for another request is refused, not taken for another place.
public enum Tokens {
  FEED(1, "cursor of the alert feed"),
  POSITIONS(2, "cursor of positions"),
  VISITS(3, "cursor of visits"),
  OCCUPANTS(4, "cursor of a zone's devices"),
  DEVICES(5, "cursor of devices"),
  DIFFERENCES(6, "cursor of a recomputation's visits"),
  JOINED(7, "cursor of joined visits"),
  OPERATORS(8, "cursor of all operators' visits"),
  QUEUE(9, "cursor of a shared zone's devices");

  /// Also the version: a new layout takes a new code.
  private final int code;

  private final String description;

  Tokens(int code, String description) {
    this.code = code;
    this.description = description;
  }

  public String write(Consumer<ByteWriter> content) {
    var out = new ByteWriter().u8(code);
    content.accept(out);
    Checksums.seal(out);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toByteArray());
  }

  public <T> T read(String text, Function<ByteReader, T> content) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text.strip());
      if (Checksums.isSealed(bytes) && bytes[0] == code) {
        return content.apply(new ByteReader(bytes, 1, bytes.length - Integer.BYTES - 1));
      }
    } catch (IllegalArgumentException _) {
      // Refused below, in words that suit the user.
    }
    throw new MalformedException(
        "this is not a " + description + "; pass one back exactly as it was given");
  }
}
