package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.Visit;
import org.jspecify.annotations.Nullable;

/// One way in which the true visits differ from the published ones.
///
/// @param visit as it is to be, or as it was if it is removed
/// @param before as it was, if it is changed
public record Difference(Change change, Visit visit, @Nullable Visit before) {
  public enum Change {
    ADDED,
    CHANGED,
    REMOVED
  }

  void writeTo(ByteWriter out) {
    visit.writeTo(out.text(change.name()));
    if (before != null) {
      before.writeTo(out);
    }
  }

  static Difference readFrom(String device, ByteReader in) {
    Change change = Change.valueOf(in.text());
    return new Difference(
        change,
        Visit.readFrom(device, in),
        change == Change.CHANGED ? Visit.readFrom(device, in) : null);
  }
}
