package dev.waypost.store;

import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import java.util.List;
import java.util.Objects;

/// One version of a closed visit. An exit alert is its visit's first version, and every other
/// version is one of these in the alert log, as an attachment, which readers of alerts pass over.
///
/// @param firstMillis the earliest time of this version and all before it
/// @param lastMillis the latest. A search that meets any version therefore also finds the newest
public record Correction(
    Kind kind, String operator, Visit visit, long firstMillis, long lastMillis) {

  /// The order is part of the format.
  public enum Kind {
    /// The visit is as given.
    STANDS,
    /// It never took place, or has been joined to another.
    REMOVED,
    /// No version: the episode's exit alert, which is in the same entry, is not one either.
    VOIDS_EXIT,
    /// It has been erased. Only the device, the episode and the version mean anything.
    ERASED
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  /// For a closed visit that has no earlier version.
  public static Correction first(Kind kind, String operator, Visit visit) {
    return new Correction(kind, operator, visit, visit.enteredAtMillis(), endOf(visit));
  }

  /// The last version of a visit that has been erased.
  public static Correction erased(String operator, String device, String episode, int version) {
    return first(
        Kind.ERASED,
        operator,
        new Visit(device, "", 0, episode, 0, 0L, 0, 0, 0, false, version, 0));
  }

  /// The version after this one, with the times of `truth`.
  public Correction next(Kind newKind, Visit truth) {
    return new Correction(
        newKind,
        operator,
        truth.named(visit.episode(), visit.version() + 1),
        Math.min(firstMillis, truth.enteredAtMillis()),
        Math.max(lastMillis, endOf(truth)));
  }

  private static long endOf(Visit visit) {
    return Objects.requireNonNull(visit.exitedAtMillis());
  }

  /// Writes a group for an [AlertCursor].
  public void writeTo(ByteWriter out) {
    var body = new ByteWriter().u8(kind.ordinal()).signed(firstMillis).signed(lastMillis);
    visit.writeTo(body);
    AlertWriter.attach(DeviceKey.of(operator, visit.device()), body, out);
  }

  /// Reads the group that the cursor is at, which must be an attachment.
  public static Correction at(AlertCursor group) {
    ByteReader in = group.attachment();
    Kind kind = KINDS.get(in.u8());
    long firstMillis = in.signed();
    long lastMillis = in.signed();
    return new Correction(
        kind, group.operator(), Visit.readFrom(group.device(), in), firstMillis, lastMillis);
  }

  static Correction in(AlertRecords.Stored record) {
    return at(record.bytes(), 0, record.bytes().length);
  }

  static Correction at(byte[] bytes, int offset, int length) {
    var group = new AlertCursor().wrap(bytes, offset, length);
    group.next();
    return at(group);
  }
}
