package dev.waypost.engine.state;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;

/// All that a device has besides its row and its key. Checkpoints, the digest, splits, copies,
/// erasure and compaction each go through this list, by a `switch` that does not compile until it
/// has a case for a new part, as `case null` sees to. `WholeStateTest` fails for state that is in
/// no part.
public enum Part {
  EXTRAS(Device.EXTRAS),
  EPISODES(Part.UNFLAGGED),
  SUSPECTS(Device.SUSPECTS),
  TENTATIVES(Device.TENTATIVE),
  NOTES(Device.WATCHED),
  LONE_POSITIONS(Device.GAPS),
  WATCHES(Part.UNFLAGGED);

  private static final int UNFLAGGED = 0;

  private static final Part[] ALL = values();

  /// A device with none of these flags does not have it.
  private final int flags;

  Part(int flags) {
    this.flags = flags;
  }

  private boolean mayGoWith(int deviceFlags) {
    return flags == UNFLAGGED || (flags & deviceFlags) != 0;
  }

  /// Writes what [#readAll] reads: the same bytes on every replica, however each happens to keep
  /// the parts. It is spelled out, since the loop and its `switch` took a tenth of a capture.
  public static void writeAll(Device device, StateWriter out) {
    Rows rows = device.rows;
    int index = device.index();
    int flags = device.flags();
    if (EXTRAS.mayGoWith(flags)) {
      rows.extras.write(index, out);
    }
    rows.episodes.save(index, out);
    if (SUSPECTS.mayGoWith(flags)) {
      rows.suspects.write(index, out.bytes);
    }
    if (TENTATIVES.mayGoWith(flags)) {
      rows.tentatives.write(index, out.bytes);
    }
    if (NOTES.mayGoWith(flags)) {
      rows.notes.write(index, out.bytes);
    }
    if (LONE_POSITIONS.mayGoWith(flags)) {
      rows.lonePositions.write(device, out.bytes);
    }
    rows.watches.write(index, out.bytes);
  }

  /// For a device that has only its row.
  public static void readAll(Device device, StateReader in) {
    Rows rows = device.rows;
    int index = device.index();
    int flags = device.flags();
    for (Part part : ALL) {
      if (part.mayGoWith(flags)) {
        switch (part) {
          case EXTRAS -> rows.extras.read(index, in);
          case EPISODES -> rows.episodes.readFrom(index, in);
          case SUSPECTS -> rows.suspects.read(index, in.bytes());
          case TENTATIVES -> rows.tentatives.read(index, in.bytes());
          case NOTES -> rows.notes.read(index, in.bytes());
          case LONE_POSITIONS -> rows.lonePositions.read(device, in.bytes());
          case WATCHES -> rows.watches.read(index, in.bytes());
          case null -> throw new AssertionError();
        }
      }
    }
  }

  /// Gives a device that has none the parts of another, with which it then shares objects.
  static void copyAll(Rows from, int fromIndex, Rows to, int index) {
    for (Part part : ALL) {
      switch (part) {
        case EXTRAS -> to.extras.copy(from.extras, fromIndex, index);
        case EPISODES -> to.episodes.copy(from.episodes, fromIndex, index);
        case SUSPECTS -> to.suspects.copy(from.suspects, fromIndex, index);
        case TENTATIVES -> to.tentatives.copy(from.tentatives, fromIndex, index);
        case NOTES -> to.notes.copy(from.notes, fromIndex, index);
        case LONE_POSITIONS -> to.lonePositions.copy(from.lonePositions, fromIndex, index);
        case WATCHES -> {} // A copy raises no notices.
        case null -> throw new AssertionError();
      }
    }
  }

  public static void dropAll(Rows rows, int index) {
    for (Part part : ALL) {
      switch (part) {
        case EXTRAS -> rows.extras.drop(index);
        case EPISODES -> rows.episodes.drop(index);
        case SUSPECTS -> rows.suspects.drop(index);
        case TENTATIVES -> rows.tentatives.drop(index);
        case NOTES -> rows.notes.clear(index);
        case LONE_POSITIONS -> rows.lonePositions.drop(index);
        case WATCHES -> rows.watches.forget(index);
        case null -> throw new AssertionError();
      }
    }
  }
}
