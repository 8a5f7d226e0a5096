package dev.waypost.formats;

import dev.waypost.model.MalformedException;

/// Input that cannot be read. The message names the cause and, where there is one, the fix, and is
/// fit to show to whoever supplied the input.
public sealed class FormatException extends MalformedException {
  private static final int QUOTED_CHARS = 60;

  /// A doubt about how a whole column is meant. It ends the reading of a file: if later rows were
  /// saved meanwhile, these would come too late to be judged once the doubt is settled.
  public static final class Unsettled extends FormatException {
    public Unsettled(String message) {
      super(message);
    }
  }

  public FormatException(String message) {
    super(message);
  }

  /// Users' text made safe for a one-line message: short, quoted, without control characters.
  public static String quote(CharSequence text) {
    String shown =
        text.length() > QUOTED_CHARS ? text.subSequence(0, QUOTED_CHARS) + "..." : text.toString();
    return '"' + shown.replaceAll("\\p{Cc}", "?") + '"';
  }

  /// Refuses a name that was not decoded whole: it would silently become another name.
  public static String requireDecoded(String text, String what) {
    if (text.indexOf('\ufffd') >= 0) {
      throw new FormatException(what + " " + quote(text) + " is not UTF-8: save the file as UTF-8");
    }
    return text;
  }
}
