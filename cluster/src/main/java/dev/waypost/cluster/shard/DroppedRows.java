package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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

  private final Path folder;

  public DroppedRows(RaftHost raft) {
    folder = raft.directory().resolve("dropped");
  }

  /// Returns once the rows are on disk. Keeping the same entries again changes nothing.
  void keep(String group, Machine.Entries entries) throws IOException {
    var lot =
        new Object() {
          final ByteWriter rows = new ByteWriter();
          long sinceMicros;
          String name = "";

          void write() throws IOException {
            if (rows.size() > 0) {
              ByteWriter file = new ByteWriter().u8(FORMAT).varint(sinceMicros);
              byte[] bytes = Checksums.seal(file.blob(rows.toByteArray())).toByteArray();
              DurableFiles.write(
                  DurableFiles.createDirectories(folder).resolve(name), out -> out.write(bytes));
              rows.clear();
            }
          }
        };
    entries.forEach(
        bytes -> {
          byte[] array = new byte[bytes.remaining()];
          bytes.get(array);
          ByteReader in = new ByteReader(array);
          Entry entry = Entry.readFrom(in);
          if (lot.rows.size() == 0) {
            lot.sinceMicros = entry.wallMicros();
            lot.name =
                "%019d-%s-%x-%019d%s"
                    .formatted(entry.wallMicros(), group, entry.session(), entry.number(), SUFFIX);
          }
          if (lot.rows.raw(array, in.position(), in.remaining()).size() >= FILE_BYTES) {
            lot.write();
          }
        });
    lot.write();
  }

  /// The oldest first. Whoever has seen to one deletes it.
  public List<Path> files() throws IOException {
    return DurableFiles.list(folder).stream()
        .filter(file -> file.toString().endsWith(SUFFIX))
        .sorted()
        .toList();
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
}
