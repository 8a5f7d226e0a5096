package dev.waypost.cluster.peer;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.security.SecureRandom;
import java.util.HexFormat;

/// Names one data folder for as long as it can be trusted to remember what it acknowledged. A wiped
/// or restored folder gets a new id, even at the same address.
public record NodeId(@JsonValue String text) implements Comparable<NodeId> {
  private static final SecureRandom RANDOM = new SecureRandom();

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public NodeId {}

  public static NodeId random() {
    return new NodeId(HexFormat.of().toHexDigits(RANDOM.nextLong(), 12));
  }

  @Override
  public int compareTo(NodeId other) {
    return text.compareTo(other.text);
  }

  @Override
  public String toString() {
    return text;
  }
}
