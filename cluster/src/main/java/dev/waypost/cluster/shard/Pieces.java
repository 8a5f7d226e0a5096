package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.UUID;

/// Takes a command of any size through a shard's log. Its pieces wait among the notes, and the
/// entry with the last carries out the whole. If any is lost, none of it takes effect.
public final class Pieces {
  /// An owner takes a command of this many bytes, and a little more.
  static final int PIECE_BYTES = 255 << 10;

  private static final String PREFIX = "piece/";

  private final NavigableMap<String, byte[]> notes;

  Pieces(NavigableMap<String, byte[]> notes) {
    this.notes = notes;
  }

  /// What to log, in order, in place of a command. It is the command itself if that fits.
  public static List<Command> of(Command whole) {
    var out = new ByteWriter();
    whole.writeTo(out);
    if (out.size() <= PIECE_BYTES) {
      return List.of(whole);
    }
    byte[] bytes = out.toByteArray();
    String id = UUID.nameUUIDFromBytes(bytes).toString();
    int count = Math.ceilDiv(bytes.length, PIECE_BYTES);
    List<Command> pieces = new ArrayList<>();
    for (int from = 0; from < bytes.length; from += PIECE_BYTES) {
      byte[] some = Arrays.copyOfRange(bytes, from, Math.min(from + PIECE_BYTES, bytes.length));
      pieces.add(new Command.Piece(id, pieces.size(), count, some));
    }
    return pieces;
  }

  /// The entry, with the commands that it completes in place of its pieces.
  ///
  /// Those that wait are dropped at a new session, which follows any lost entry, and at an erasure,
  /// whose data they may hold. So are the pieces that follow them.
  Entry join(Entry entry, long lastSession) {
    if (entry.session() != lastSession) {
      under(PREFIX).clear();
    }
    List<Command> commands = new ArrayList<>();
    for (Command command : entry.commands()) {
      if (command instanceof Command.Erase) {
        under(PREFIX).clear();
      }
      commands.add(command instanceof Command.Piece piece ? take(piece, entry.rules()) : command);
    }
    return entry.with(commands);
  }

  private Command take(Command.Piece piece, Rules rules) {
    String prefix = PREFIX + piece.id() + "/";
    if (under(prefix).size() < piece.number() && rules.has(Provision.STRANDED_PIECES_ARE_DROPPED)) {
      return new Command.Nothing();
    }
    notes.put(prefix + piece.number(), piece.bytes());
    if (under(prefix).size() < piece.count()) {
      return new Command.Nothing();
    }
    var whole = new ByteWriter();
    for (int number = 0; number < piece.count(); number++) {
      whole.raw(requireNonNull(notes.remove(prefix + number)));
    }
    return Command.readFrom(new ByteReader(whole.toByteArray()));
  }

  private SortedMap<String, byte[]> under(String prefix) {
    return notes.subMap(prefix, prefix + Character.MAX_VALUE);
  }
}
