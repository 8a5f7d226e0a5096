package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The records of an alert segment or head, in log order, and lists of where some of them start.
///
/// ```
/// record = varint stamp, less the segment's | varint group number, or 0 for an amendment | blob bytes
/// ```
///
/// Groups are numbered from 1 in each entry. Each operator has a list of its groups, under its
/// name. It has a second list of those groups that are corrections, and a list of its amendments.
interface AlertRecords {
  /// The list with every so many records of any operator, from which to read straight on.
  String SAMPLE = "";

  int MAX_HEADER_BYTES = 20;

  /// `next` is where the record after this one starts.
  record Stored(long stamp, int group, byte[] bytes, int next) {
    boolean isBefore(AlertPlace place) {
      return stamp < place.stamp() || (stamp == place.stamp() && group < place.group());
    }
  }

  @FunctionalInterface
  interface Visitor {
    /// Returns whether to go on.
    boolean visit(Stored record);
  }

  /// The name of an operator's list of amendments. No operator has a line feed in its name.
  static String amendmentsOf(String operator) {
    return "\n" + operator;
  }

  static String correctionsOf(String operator) {
    return "\n\n" + operator;
  }

  /// Whether a list is that of an operator's groups.
  static boolean isOperator(String list) {
    return !list.equals(SAMPLE) && !list.startsWith(amendmentsOf(""));
  }

  static void write(
      ByteWriter body, long stampRise, int group, byte[] bytes, int offset, int length) {
    body.varint(stampRise).varint(group).blob(bytes, offset, length);
  }

  long afterStamp();

  /// Whether its file has [AlertIndex]es, or will have.
  boolean isIndexed() throws IOException;

  /// The length of all the records together.
  int size() throws IOException;

  byte[] read(int offset, int length) throws IOException;

  /// Where a list's records start. With a selection, it may leave out any that hold no exit,
  /// correction or amendment that the selection picks.
  IntList list(String name, @Nullable Selection selection) throws IOException;

  /// Where the groups start, of an operator or of all, that may be notices with these [AlertKeys].
  /// Null if any may be.
  @Nullable IntList notices(@Nullable String operator, int[] keys) throws IOException;

  /// The names of the lists.
  Set<String> names() throws IOException;

  default List<String> alertedOperators() throws IOException {
    return names().stream().filter(AlertRecords::isOperator).toList();
  }

  default List<String> amendedOperators() throws IOException {
    String prefix = amendmentsOf("");
    return names().stream()
        .filter(name -> name.startsWith(prefix) && !name.startsWith(correctionsOf("")))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  /// The bytes that a list's records take.
  long weight(String name) throws IOException;

  /// A file goes on for more than a header after its last record.
  default Stored record(int offset) throws IOException {
    var header = new ByteReader(read(offset, MAX_HEADER_BYTES));
    long stamp = afterStamp() + header.varint();
    int group = header.count();
    int length = header.count();
    int start = offset + header.position();
    return new Stored(stamp, group, read(start, length), start + length);
  }

  /// Visits the listed records from a place on, and returns whether it came to the end of them.
  default boolean forEach(IntList offsets, AlertPlace from, Visitor visitor) throws IOException {
    for (int i = countBefore(offsets, from); i < offsets.size(); i++) {
      if (!visitor.visit(record(offsets.getInt(i)))) {
        return false;
      }
    }
    return true;
  }

  /// The same for all of an operator's groups.
  default boolean forEachOf(String operator, AlertPlace from, Visitor visitor) throws IOException {
    return forEach(list(operator, null), from, visitor);
  }

  /// The same for those that [#list] gives for a selection.
  default boolean forEachOf(Selection selection, AlertPlace from, Visitor visitor)
      throws IOException {
    return forEach(list(selection.operator(), selection), from, visitor);
  }

  /// Visits every record from a place on, and returns whether it came to the end of them.
  default boolean forEach(AlertPlace from, Visitor visitor) throws IOException {
    IntList sample = list(SAMPLE, null);
    int before = countBefore(sample, from);
    for (int offset = before == 0 ? 0 : sample.getInt(before - 1); offset < size(); ) {
      Stored record = record(offset);
      if (!record.isBefore(from) && !visitor.visit(record)) {
        return false;
      }
      offset = record.next();
    }
    return true;
  }

  private int countBefore(IntList offsets, AlertPlace place) throws IOException {
    int low = 0;
    for (int high = place.stamp() <= afterStamp() ? 0 : offsets.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (record(offsets.getInt(middle)).isBefore(place)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
