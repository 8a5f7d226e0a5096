package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.DamageException;
import dev.waypost.cluster.raft.LogViewer;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.UnknownFormatException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/// The position rows of entries that this node's replicas have dropped from their logs. They lie
/// outside any replica's folder, so they outlast a move or a rebuild. Safe for any thread.
///
/// ```
/// u8 FORMAT | varint the first entry's clock in microseconds | blob rows | checksum
/// ```
public final class DroppedRows {
  private static final int FORMAT = 1;
  private static final int FILE_BYTES = 4 << 20;
  private static final String SUFFIX = ".rows";

  /// Rows in the order in which they were logged, from that time on.
  public record Lot(long sinceMicros, byte[] rows) {}

  private final RaftHost raft;
  private final Path folder;

  public DroppedRows(RaftHost raft) {
    this.raft = raft;
    folder = raft.directory().resolve("dropped");
  }

  /// Returns once the rows are on disk. Keeping the same entries again changes nothing.
  void keep(String group, Machine.Entries entries) throws IOException {
    Keeper keeper = new Keeper(group, Lineage.NONE);
    entries.forEach(keeper::apply);
    keeper.flush();
  }

  /// The same for all in a replica's checkpoint and log that the others' lineage does not hold. A
  /// replica that proves damaged is set aside instead.
  public void keepBeyond(Lineage others, RaftGroup replica) throws IOException {
    Keeper keeper = new Keeper(replica.name(), others);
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

  /// Files of rows and folders of [DroppedHistory], the oldest first. Whoever has seen to one
  /// deletes it.
  public List<Path> files() throws IOException {
    return DurableFiles.list(folder).stream()
        .filter(
            file -> Stream.of(SUFFIX, DroppedHistory.SUFFIX).anyMatch(file.toString()::endsWith))
        .toList();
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
    UnknownFormatException.unlessEqual(file, in.u8(), FORMAT);
    return new Lot(in.varint(), in.blob());
  }

  private final class Keeper implements LogViewer {
    private final String group;
    private final Lineage others;
    private final ByteWriter rows = new ByteWriter();
    private long sinceMicros;
    private String name = "";

    Keeper(String group, Lineage others) {
      this.group = group;
      this.others = others;
    }

    @Override
    public void restore(InputStream checkpoint) throws IOException {
      Preamble preamble = Preamble.readFrom(checkpoint);
      LogTally last = preamble.ledger();
      if (!others.holds(last.session(), last.number(), last.stamp())) {
        String kept = nameOf(last.stamp(), last.session(), last.number()) + DroppedHistory.SUFFIX;
        DroppedHistory.keep(preamble, raft.folder(group), folder.resolve(kept));
      }
    }

    @Override
    public void apply(ByteBuffer bytes) throws IOException {
      byte[] array = new byte[bytes.remaining()];
      bytes.get(array);
      ByteReader in = new ByteReader(array);
      Entry entry = Entry.readFrom(in);
      if (others.holds(entry.session(), entry.number(), entry.wallMicros())) {
        return;
      }
      if (rows.size() == 0) {
        sinceMicros = entry.wallMicros();
        name = nameOf(entry.wallMicros(), entry.session(), entry.number()) + SUFFIX;
      }
      if (rows.raw(in.array(), in.position(), in.remaining()).size() >= FILE_BYTES) {
        flush();
      }
    }

    void flush() throws IOException {
      if (rows.size() > 0) {
        ByteWriter file = new ByteWriter().u8(FORMAT).varint(sinceMicros);
        byte[] bytes = Checksums.seal(file.blob(rows.toByteArray())).toByteArray();
        DurableFiles.write(
            DurableFiles.createDirectories(folder).resolve(name), out -> out.write(bytes));
        rows.clear();
      }
    }

    private String nameOf(long micros, long session, long number) {
      return "%019d-%s-%x-%019d".formatted(micros, group, session, number);
    }
  }
}
