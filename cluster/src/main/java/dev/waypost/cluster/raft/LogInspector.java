package dev.waypost.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.model.ByteReader;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.MalformedException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Checks Ratis's files before it opens them, and tells a torn tail from damage.
///
/// A write that a crash interrupted was never acknowledged, and is cut off here. Anything else that
/// is wrong may have been acknowledged, and throws [DamageException]. A bad entry counts as torn
/// only if it lies beyond the [FlushMark] and part of it was never written: the file ends inside
/// it, or one of its sectors still holds zeros.
///
/// A segment is `RaftLog1` and then, per entry: a varint length, the entry, and a big-endian
/// CRC-32C of both.
final class LogInspector {
  private static final Logger LOG = LoggerFactory.getLogger(LogInspector.class);
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final int SECTOR_BYTES = 512;
  private static final long OPEN = -1;

  /// An empty file of this name and an index says that the entries from there on are to go.
  private static final String TRUNCATION = "truncate_from_";

  private record Segment(Path file, long first, long last) {}

  /// How far a segment is sound, and whether what follows is explained by a crash.
  private record Scan(int entries, int soundBytes, boolean endsCleanly, boolean torn) {}

  private LogInspector() {}

  /// Returns the last index in the log or the checkpoint, which is synced by then.
  /// `checkpointIndex` is -1 if there is no checkpoint.
  static long inspect(Path log, long checkpointIndex, FlushMark mark) throws IOException {
    OptionalLong interrupted = truncations(log).stream().mapToLong(LogInspector::firstOf).min();
    if (interrupted.isPresent()) {
      discardFrom(log, interrupted.getAsLong());
      finishTruncation(log, interrupted.getAsLong(), mark);
    }
    List<Segment> segments = segments(log);
    // A crash can interrupt trimming, and leave a hole among entries that the checkpoint covers.
    for (int i = segments.size() - 1; i > 0; i--) {
      long first = segments.get(i).first();
      if (first <= checkpointIndex + 1 && segments.get(i - 1).last() != first - 1) {
        delete(segments.subList(0, i));
        segments = segments.subList(i, segments.size());
        break;
      }
    }
    long next = segments.isEmpty() ? 0 : Math.min(segments.getFirst().first(), checkpointIndex + 1);
    for (Segment segment : segments) {
      if (segment.first() != next) {
        throw new DamageException("entry " + next + " is missing before " + segment.file());
      }
      next += check(segment, segment.equals(segments.getLast()), mark.index());
    }
    if (Math.max(next - 1, checkpointIndex) < mark.index()) {
      throw new DamageException(
          "%s ends at entry %d, but entry %d was synced".formatted(log, next - 1, mark.index()));
    }
    if (next - 1 < checkpointIndex) {
      delete(segments);
    }
    return Math.max(next - 1, checkpointIndex);
  }

  /// Ratis truncates in several steps and syncs none. What a crash leaves of that would look like
  /// damage, so with this note the next start does it over.
  static void noteTruncation(Path log, long first) throws IOException {
    Files.write(log.resolve(TRUNCATION + first), new byte[0]);
    DurableFiles.sync(log);
  }

  /// The files have been cut, and nothing has been written in the place of those entries.
  static void finishTruncation(Path log, long first, FlushMark mark) throws IOException {
    mark.lowerTo(first - 1);
    List<Segment> segments = segments(log);
    if (!segments.isEmpty()) {
      DurableFiles.sync(segments.getLast().file());
    }
    DurableFiles.sync(log);
    for (Path note : truncations(log)) {
      DurableFiles.deleteTree(note);
    }
  }

  private static List<Path> truncations(Path log) throws IOException {
    return DurableFiles.list(log).stream()
        .filter(file -> String.valueOf(file.getFileName()).matches(TRUNCATION + "\\d+"))
        .toList();
  }

  private static long firstOf(Path note) {
    return Long.parseLong(String.valueOf(note.getFileName()).substring(TRUNCATION.length()));
  }

  /// Whether any file begins at or before an index: of all, or only the one that is being written.
  static boolean beginsBy(Path log, long index, boolean onlyOpen) throws IOException {
    return segments(log).stream()
        .anyMatch(each -> each.first() <= index && (!onlyOpen || each.last() == OPEN));
  }

  static boolean hasSegments(Path log) throws IOException {
    return !segments(log).isEmpty();
  }

  /// Reads the machine's entries after an index from a log that nothing runs, as far as they are
  /// sound.
  static void forEachAfter(Path log, long index, Machine.Entries.Reader reader) throws IOException {
    for (Segment segment : segments(log)) {
      byte[] bytes = UnreadableException.unlessRead(segment.file());
      ByteReader in = new ByteReader(bytes);
      int sound = scan(bytes, Long.MAX_VALUE).entries();
      for (int i = 0; i < sound; i++) {
        in.skip(i == 0 ? HEADER.length : Integer.BYTES);
        LogEntryProto entry = LogEntryProto.parseFrom(in.blob());
        if (entry.getIndex() > index && entry.hasStateMachineLogEntry()) {
          reader.read(ApplyLoop.dataOf(entry));
        }
      }
    }
  }

  /// Removes the entry at `index` and all after it.
  static void discardFrom(Path log, long index) throws IOException {
    for (Segment segment : segments(log).reversed()) {
      if (segment.first() >= index) {
        DurableFiles.deleteTree(segment.file());
      } else {
        Path open = log.resolve("log_inprogress_" + segment.first());
        DurableFiles.move(segment.file(), open);
        Scan kept = scan(UnreadableException.unlessRead(open), index - segment.first());
        if (kept.endsCleanly()) {
          truncate(open, kept.soundBytes());
        }
        return;
      }
    }
  }

  private static int check(Segment segment, boolean isLast, long syncedIndex) throws IOException {
    Scan scan = scan(UnreadableException.unlessRead(segment.file()), Long.MAX_VALUE);
    long next = segment.first() + scan.entries();
    boolean complete = segment.last() == OPEN ? isLast : segment.last() == next - 1;
    if (complete && scan.endsCleanly()) {
      if (isLast) {
        // A killed process may have written entries without syncing them. They count from now on.
        DurableFiles.sync(segment.file());
      }
      return scan.entries();
    }
    if (segment.last() != OPEN || !isLast || !scan.torn() || next <= syncedIndex) {
      throw new DamageException("entry " + next + " in " + segment.file() + " is damaged");
    }
    LOG.warn("Cutting entry {}, which a crash left half written, off {}", next, segment.file());
    truncate(segment.file(), scan.soundBytes());
    return scan.entries();
  }

  private static void truncate(Path file, long size) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.truncate(size).force(true);
    }
  }

  private static Scan scan(byte[] bytes, long mostEntries) {
    int differsAt = Arrays.mismatch(bytes, HEADER);
    if (differsAt >= 0 && differsAt < HEADER.length) {
      return new Scan(0, 0, false, isZero(bytes, differsAt, Math.min(bytes.length, HEADER.length)));
    }
    ByteReader in = new ByteReader(bytes);
    in.skip(HEADER.length);

    for (int entries = 0; ; entries++) {
      int start = in.position();
      if (entries == mostEntries || isZero(bytes, start, bytes.length)) {
        return new Scan(entries, start, true, false);
      }
      try {
        int length = in.count();
        in.skip(length);
        int checksum = Checksums.of(bytes, start, in.position() - start);
        if (Integer.reverseBytes(in.i32()) != checksum || length == 0) {
          return new Scan(entries, start, false, hasUnwrittenSector(bytes, start, in.position()));
        }
      } catch (MalformedException e) {
        return new Scan(entries, start, false, true);
      }
    }
  }

  private static boolean hasUnwrittenSector(byte[] bytes, int from, int to) {
    for (int sector = from - from % SECTOR_BYTES; sector < to; sector += SECTOR_BYTES) {
      if (isZero(bytes, Math.max(sector, from), Math.min(sector + SECTOR_BYTES, bytes.length))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isZero(byte[] bytes, int from, int to) {
    for (int i = from; i < to; i++) {
      if (bytes[i] != 0) {
        return false;
      }
    }
    return true;
  }

  private static List<Segment> segments(Path log) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : DurableFiles.list(log)) {
      Matcher name = NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        segments.add(
            name.group(1) != null
                ? new Segment(file, Long.parseLong(name.group(1)), OPEN)
                : new Segment(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::first));
    return segments;
  }

  private static void delete(List<Segment> segments) throws IOException {
    for (Segment segment : segments.reversed()) {
      DurableFiles.deleteTree(segment.file());
    }
  }
}
