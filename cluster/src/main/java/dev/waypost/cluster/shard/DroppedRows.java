package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.DamageException;
import dev.waypost.cluster.raft.LogViewer;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.SoundCopy;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.UnknownFormatException;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The positions, imported history and retirements in the entries that this node's replicas have
/// dropped from their logs. They lie outside any replica's folder, so they outlast a move or a
/// rebuild. Safe for any thread.
///
/// ```
/// u8 FORMAT | varint the first entry's clock in microseconds | blob rows | checksum
/// ```
///
/// Each row is marked as in a shard's history, with its kind and the time at which it was logged.
/// In format 1 all are live positions, with no mark.
public final class DroppedRows {
  private static final Logger LOG = LoggerFactory.getLogger(DroppedRows.class);
  private static final int FORMAT = 2;
  private static final int UNMARKED_FORMAT = 1;
  private static final int FILE_BYTES = 4 << 20;
  private static final String SUFFIX = ".rows";

  /// Marked rows that were logged from that time on, each device's in their order.
  public record Lot(long sinceMicros, byte[] rows) {
    public Lot with(Predicate<PositionCursor> wanted) {
      var some = new PositionWriter(256);
      for (var row = PositionCursor.over(rows); row.next(); ) {
        if (wanted.test(row)) {
          some.add(row);
        }
      }
      return new Lot(sinceMicros, some.toByteArray());
    }

    public boolean isEmpty() {
      return rows.length == 0;
    }
  }

  private final RaftHost raft;
  private final Path folder;

  public DroppedRows(RaftHost raft) {
    this(raft, raft.directory());
  }

  private DroppedRows(RaftHost raft, Path directory) {
    this.raft = raft;
    folder = directory.resolve("dropped");
  }

  /// Keeps all that a replica holds, for the host that will run in another directory.
  public static void keepAll(RaftHost raft, RaftGroup replica, Path directory) throws IOException {
    new DroppedRows(raft, directory).keepBeyond(Lineage.NONE, replica);
  }

  /// Returns once the rows are on disk. Keeping the same entries again changes nothing.
  void keep(String group, Machine.Entries entries) throws IOException {
    Keeper keeper = new Keeper(group, raft.folder(group), Lineage.NONE);
    entries.forEach(keeper::apply);
    keeper.flush();
  }

  /// The same for all in a replica's checkpoint and log that the others' lineage does not hold. A
  /// replica that proves damaged is set aside instead.
  public void keepBeyond(Lineage others, RaftGroup replica) throws IOException {
    Keeper keeper = new Keeper(replica.name(), raft.folder(replica.name()), others);
    try {
      replica.replay(keeper);
    } catch (DamageException e) {
      replica.restart(e);
      throw e;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    keeper.flush();
  }

  /// The same for a copy that was set aside.
  public void keepBeyond(Lineage others, SoundCopy copy) throws IOException {
    Keeper keeper = new Keeper(copy.group(), copy.folder(), others);
    try {
      copy.replay(keeper);
    } catch (DamageException | NoSuchFileException e) {
      LOG.warn("No positions can be taken from {}: {}", copy.folder(), e.toString());
    }
    keeper.flush();
    copy.markSearched();
  }

  /// Files of rows and folders of [DroppedHistory], the oldest first. Whoever has seen to one
  /// deletes it.
  public List<Path> files() throws IOException {
    return DurableFiles.list(folder).stream()
        .filter(
            file -> Stream.of(SUFFIX, DroppedHistory.SUFFIX).anyMatch(file.toString()::endsWith))
        .toList();
  }

  /// The objects of the archive that a [DroppedHistory] may still read.
  public List<SegmentId> neededObjects() throws IOException {
    List<SegmentId> needed = new ArrayList<>();
    for (Path file : files()) {
      if (file.toString().endsWith(DroppedHistory.SUFFIX)) {
        needed.addAll(DroppedHistory.read(file).archived());
      }
    }
    return needed;
  }

  /// A crash leaves all of it among the [#files], or none.
  public void delete(Path file) throws IOException {
    Path going = folder.resolve("going");
    DurableFiles.deleteTree(going);
    DurableFiles.move(file, going);
    DurableFiles.deleteTree(going);
  }

  public static Lot read(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (!Checksums.isSealed(bytes)) {
      throw new IOException(file + " fails its checksum");
    }
    ByteReader in = new ByteReader(bytes);
    int format = in.u8();
    if (format != UNMARKED_FORMAT) {
      UnknownFormatException.unlessEqual(file, format, FORMAT);
      return new Lot(in.varint(), in.blob());
    }
    long sinceMicros = in.varint();
    var rows = new PositionWriter();
    addLive(rows, PositionCursor.over(in.blob()), sinceMicros / 1000);
    return new Lot(sinceMicros, rows.toByteArray());
  }

  /// Puts a lot in place of a file of rows.
  public static void write(Path file, Lot lot) throws IOException {
    ByteWriter bytes = new ByteWriter().u8(FORMAT).varint(lot.sinceMicros).blob(lot.rows);
    Checksums.seal(bytes);
    DurableFiles.write(file, out -> out.write(bytes.array(), 0, bytes.size()));
  }

  /// Keeps a part of one of the [#files] in a new one, which comes after its lower parts.
  public static void writePart(Path whole, long number, Lot lot) throws IOException {
    String name =
        "%s-%019d-%s".formatted(whole.getFileName(), number, UUID.nameUUIDFromBytes(lot.rows));
    write(whole.resolveSibling(name + SUFFIX), lot);
  }

  private static void addLive(PositionWriter rows, PositionCursor row, long loggedMillis) {
    while (row.next()) {
      boolean isDated = row.receivedAtMillis() != Position.ABSENT;
      rows.add(isDated ? row.toPosition() : row.toPosition().withReceivedAt(loggedMillis));
      rows.markLogged(loggedMillis, 0, ClusterEvent.NONE);
    }
  }

  private final class Keeper implements LogViewer {
    private final String group;
    private final Path replicaFolder;
    private final Lineage others;
    private final PositionWriter rows = new PositionWriter();
    private long sinceMicros;
    private String name = "";

    Keeper(String group, Path replicaFolder, Lineage others) {
      this.replicaFolder = replicaFolder;
      this.group = group;
      this.others = others;
    }

    @Override
    public void restore(InputStream checkpoint) throws IOException {
      Preamble preamble = Preamble.readOwn(checkpoint, replicaFolder);
      LogTally last = preamble.ledger();
      if (!others.holds(last.session(), last.number(), last.stamp())) {
        String kept = nameOf(last.stamp(), last.session(), last.number()) + DroppedHistory.SUFFIX;
        DroppedHistory.keep(preamble, replicaFolder, folder.resolve(kept));
      }
    }

    @Override
    public void apply(ByteBuffer bytes) throws IOException {
      byte[] array = new byte[bytes.remaining()];
      bytes.get(array);
      Entry head = Entry.readHead(new ByteReader(array));
      if (others.holds(head.session(), head.number(), head.wallMicros())) {
        return;
      }
      ByteReader in = new ByteReader(array);
      Entry entry = Entry.readFrom(in);
      if (rows.size() == 0) {
        sinceMicros = entry.wallMicros();
        name = nameOf(entry.wallMicros(), entry.session(), entry.number()) + SUFFIX;
      }
      long millis = entry.wallMicros() / 1000;
      addLive(rows, new PositionCursor().wrap(in.array(), in.position(), in.remaining()), millis);
      entry.commands().forEach(command -> keep(command, millis));
      if (rows.size() >= FILE_BYTES) {
        flush();
      }
    }

    private void keep(Command command, long millis) {
      switch (command) {
        case Command.Import imported -> {
          for (var row = PositionCursor.over(imported.rows()); row.next(); ) {
            rows.addImported(row, millis, 0);
          }
        }
        case Command.Retire retire ->
            rows.addRetirement(DeviceKey.of(retire.operator(), retire.device()), millis, 0);
        case Command.Apply _ ->
            LOG.warn(
                "Shard {} dropped a step of a recomputation at {}. If that job had ended by then, recompute its period",
                group,
                Instant.ofEpochMilli(millis));
        // It only ends a wait that ends by itself.
        case Command.Reclassify _ -> {}
        // The owner works these out again, from the control tables or from the shard's own state.
        case Command.Erase _,
            Command.EraseVisits _,
            Command.RemoveVisits _,
            Command.Retain _,
            Command.Split _ -> {}
        case Command.Correct _, Command.Answer _, Command.RuleOut _, Command.Recompute _ -> {}
        case Command.Note _,
            Command.Members _,
            Command.Piece _,
            Command.Meter _,
            Command.Refused _,
            Command.Cut _,
            Command.Checkpoint _ -> {}
        case Command.Nothing _ -> {}
      }
    }

    void flush() throws IOException {
      if (rows.size() > 0) {
        write(
            DurableFiles.createDirectories(folder).resolve(name),
            new Lot(sinceMicros, rows.toByteArray()));
        rows.clear();
      }
    }

    private String nameOf(long micros, long session, long number) {
      return "%019d-%s-%x-%019d".formatted(micros, group, session, number);
    }
  }
}
