package dev.waypost.model;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/// The types of alert that a reader wants.
///
/// @param bits one for each [Alert.Type], from the lowest, in the order declared
public record AlertTypes(int bits) {
  /// What a reader gets that names none.
  public static final AlertTypes USUAL = of(Alert.Type.ENTER, Alert.Type.EXIT, Alert.Type.LINGER);

  public static final AlertTypes ALL = of(Alert.Type.values());

  public static final List<String> LABELS =
      Arrays.stream(Alert.Type.values()).map(Alert.Type::label).toList();

  public static AlertTypes of(Alert.Type... types) {
    return new AlertTypes(
        Arrays.stream(types).distinct().mapToInt(type -> 1 << type.ordinal()).sum());
  }

  /// Reads names, or lists of them with commas. With none it gives [#USUAL].
  public static AlertTypes named(Collection<String> lists) {
    int bits = 0;
    for (String list : lists) {
      for (String label : list.split(",", -1)) {
        int number = LABELS.indexOf(label.strip());
        if (number < 0) {
          throw new MalformedException("types must be among " + String.join(", ", LABELS));
        }
        bits |= 1 << number;
      }
    }
    return bits == 0 ? USUAL : new AlertTypes(bits);
  }

  public boolean has(Alert.Type type) {
    return (bits >>> type.ordinal() & 1) != 0;
  }

  /// Otherwise it has only notices.
  public boolean hasAnyUsual() {
    return (bits & USUAL.bits) != 0;
  }

  /// The groups with only the wanted alerts. If that is all of them, it is the same array.
  public byte[] keep(byte[] groups) {
    AlertCursor group = AlertCursor.over(groups);
    do {
      if (!group.next()) {
        return groups;
      }
    } while (hasAll(group));
    var kept = new ByteWriter().raw(groups, 0, group.offset());
    var part = new AlertWriter();
    do {
      if (hasAll(group)) {
        kept.raw(groups, group.offset(), group.length());
      } else {
        copyWanted(group.items(), part);
        kept.raw(part.array(), 0, part.size());
        part.clear();
      }
    } while (group.next());
    return kept.toByteArray();
  }

  /// False for a group with no alerts, for a notice of another type, and for any other group if
  /// only notices are wanted. It moves the walk on.
  public boolean mayHaveAnyOf(AlertItems group) {
    return group.next() && (group.type().isNotice() ? has(group.type()) : hasAnyUsual());
  }

  /// A notice is alone in its group, so the first item tells.
  private boolean hasAll(AlertCursor group) {
    AlertItems item = group.items();
    return (item.next() && item.type().isNotice())
        ? has(item.type())
        : (bits & USUAL.bits) == USUAL.bits;
  }

  private void copyWanted(AlertItems item, AlertWriter out) {
    item.beginCopy(out);
    while (item.next()) {
      if (has(item.type())) {
        item.copyTo(out);
      }
    }
    out.endGroup();
  }
}
