package dev.waypost.formats.value;

/// A reusable view of characters in a reader's buffer, so that a value is parsed where it lies.
/// Valid until the reader moves on.
public final class Slice implements CharSequence {
  private char[] chars = new char[0];
  private int start;
  private int end;

  public static Slice of(String text) {
    return new Slice().wrap(text.toCharArray(), 0, text.length());
  }

  public Slice wrap(char[] chars, int start, int end) {
    this.chars = chars;
    this.start = start;
    this.end = end;
    return this;
  }

  /// Drops the blanks at both ends, the invisible ones that come with pasted text included.
  public Slice trim() {
    while (start < end && isBlank(chars[start])) {
      start++;
    }
    while (start < end && isBlank(chars[end - 1])) {
      end--;
    }
    return this;
  }

  /// @param word in lower case
  public boolean isIgnoringCase(String word) {
    int same = 0;
    while (same < Math.min(length(), word.length())
        && Character.toLowerCase(charAt(same)) == word.charAt(same)) {
      same++;
    }
    return same == length() && same == word.length();
  }

  public char[] array() {
    return chars;
  }

  public int start() {
    return start;
  }

  public int end() {
    return end;
  }

  @Override
  public int length() {
    return end - start;
  }

  @Override
  public char charAt(int index) {
    return chars[start + index];
  }

  @Override
  public CharSequence subSequence(int from, int to) {
    return new String(chars, start + from, to - from);
  }

  @Override
  public String toString() {
    return new String(chars, start, end - start);
  }

  private static boolean isBlank(char c) {
    if (c <= ' ') {
      return c == 0 || Character.isWhitespace(c);
    }
    return c > '~' && (Character.isSpaceChar(c) || c == '\u200b' || c == '\ufeff');
  }
}
