package dev.waypost.cluster.shard;

import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.model.pack.RowUnpacker;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// The head of one entry in a shard's log. Position rows follow it to the entry's end, and are
/// mostly packed by [EntryPacking].
///
/// An owner numbers its entries from 0 under a random `session`. One that does not follow its
/// predecessor, or that was made for other `slots` than the shard has by then, is passed over on
/// every replica. So no batch is saved after one that was lost, whatever Raft does with each.
///
/// @param waits the time since the last entry that counts against waits
public record Entry(
    long session,
    long number,
    SlotRange slots,
    long wallMicros,
    long catalogVersion,
    WaitTime waits,
    Tick.Portion backlog,
    List<Command> commands,
    Rules rules) {
  private static final int FORMAT = 1;

  // Flags. Release 0.1.0 logged the first in place of a command.
  private static final int CUT_AND_CHECKPOINT = 2;
  private static final int SPLITS = 4;

  /// Only under rules 4, which a release that does not know this flag refuses.
  private static final int PACKED = 8;

  private static final int FLAGS_AT = 1;

  /// Whether a keeper must apply it too: a split, which founds a new replica on each node. It reads
  /// only the flags.
  static boolean isRequired(ByteBuffer entry) {
    return entry.get() != FORMAT || (entry.get() & SPLITS) != 0;
  }

  static boolean isPacked(ByteBuffer entry) {
    return (entry.get(entry.position() + FLAGS_AT) & PACKED) != 0;
  }

  static void markPacked(byte[] entry) {
    entry[FLAGS_AT] |= PACKED;
  }

  Entry with(Tick.Portion other) {
    return new Entry(
        session, number, slots, wallMicros, catalogVersion, waits, other, commands, rules);
  }

  Entry with(WaitTime other) {
    return new Entry(
        session, number, slots, wallMicros, catalogVersion, other, backlog, commands, rules);
  }

  Entry with(List<Command> others) {
    return new Entry(
        session, number, slots, wallMicros, catalogVersion, waits, backlog, others, rules);
  }

  boolean splits() {
    return !commands.isEmpty() && commands.getLast() instanceof Command.Split;
  }

  Tick tick() {
    Map<String, Delay> delays = new HashMap<>(waits.delays());
    if (!rules.isBeforeV4()) {
      delays.merge(Tick.EVERYONE, Delay.LEAST, Delay::orLonger);
    }
    return new Tick(
        wallMicros / 1000,
        waits.elapsedMillis(),
        catalogVersion,
        delays,
        waits.backlogPaused(),
        backlog);
  }

  public void writeTo(ByteWriter out) {
    out.u8(FORMAT).u8(splits() ? SPLITS : 0).varint(rules.number()).i64(session).varint(number);
    slots.writeTo(out);
    out.varint(wallMicros).varint(catalogVersion);
    waits.writeTo(out);
    out.varint(backlog.rowBytes()).varint(backlog.heldPositions());
    out.varint(commands.size());
    commands.forEach(command -> command.writeTo(out));
  }

  /// As [#readHead], but the rows have been unpacked, and so may be in another array.
  public static Entry readFrom(ByteReader in) {
    int start = in.position();
    Entry entry = readHead(in);
    if ((in.array()[start + FLAGS_AT] & PACKED) != 0) {
      PositionBatch rows = new RowUnpacker().unpack(in, new PositionBatch());
      in.wrap(rows.array(), 0, rows.end());
    }
    return entry;
  }

  /// Refuses an entry that was logged by a later release, rather than judge it differently. The
  /// reader is left at the rows.
  static Entry readHead(ByteReader in) {
    int format = in.u8();
    int flags = in.u8();
    if (format != FORMAT) {
      throw new MalformedException(
          "the shard's log needs format %d, and this release has %d".formatted(format, FORMAT));
    }
    Rules rules = Rules.of(in.varint());
    return new Entry(
        in.i64(),
        in.varint(),
        SlotRange.readFrom(in),
        in.varint(),
        in.varint(),
        WaitTime.readFrom(in),
        new Tick.Portion(in.count(), in.varint()),
        Stream.concat(
                Stream.generate(() -> Command.readFrom(in)).limit(in.count()),
                (flags & CUT_AND_CHECKPOINT) == 0
                    ? Stream.of()
                    : Stream.of(new Command.Checkpoint(true, false)))
            .toList(),
        rules);
  }
}
