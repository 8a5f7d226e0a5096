package dev.waypost.formats.position;

/// A row that was refused.
///
/// @param line where it starts, counting from 1
public record BadRow(long line, String cause) {
  @Override
  public String toString() {
    return "line " + line + ": " + cause;
  }
}
