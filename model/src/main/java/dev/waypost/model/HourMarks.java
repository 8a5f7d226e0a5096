package dev.waypost.model;

import java.util.Arrays;
import java.util.function.UnaryOperator;

/// Which of a page's alerts were in their zones' opening hours. The log does not have this.
///
/// @param bytes for each alert 1 if it was, 2 if it was not, and otherwise 0. Noughts at the end
///   are left out
@SuppressWarnings("ArrayRecordComponent")
public record HourMarks(byte[] bytes) {
  public static final HourMarks NONE = new HourMarks(new byte[0]);

  private static final int IN = 1;
  private static final int OUT = 2;

  public static HourMarks of(byte[] groups, UnaryOperator<Alert> marker) {
    var marks = new ByteWriter();
    int length = 0;
    for (var group = AlertCursor.over(groups); group.next(); ) {
      for (Alert stored : group.tracedAlerts()) {
        Alert alert = marker.apply(stored);
        int mark = alert.has(Alert.IN_HOURS) ? IN : alert.has(Alert.OUT_OF_HOURS) ? OUT : 0;
        marks.u8(mark);
        length = mark == 0 ? length : marks.size();
      }
    }
    return new HourMarks(Arrays.copyOf(marks.array(), length));
  }

  /// The alert at that index of the page, with its flag.
  public Alert mark(int index, Alert alert) {
    return index >= bytes.length || bytes[index] == 0
        ? alert
        : alert.with(bytes[index] == IN ? Alert.IN_HOURS : Alert.OUT_OF_HOURS);
  }
}
