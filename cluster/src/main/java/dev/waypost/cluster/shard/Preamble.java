package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Manifest;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/// The start of a shard's checkpoint. The engine's state follows it, and may cover more slots than
/// the ledger's if the shard has just split off.
record Preamble(LogTally ledger, Map<String, byte[]> notes, Manifest manifest) {
  private static final int FORMAT = 1;

  Preamble narrowedTo(SlotRange part) {
    return new Preamble(ledger.narrowedTo(part), notes, manifest);
  }

  void writeTo(OutputStream out) throws IOException {
    ByteWriter bytes = new ByteWriter().u8(FORMAT);
    ledger.writeTo(bytes);
    bytes.blob(manifest.toBytes());
    notes.forEach((key, value) -> bytes.text(key).blob(value));
    new DataOutputStream(out).writeInt(bytes.size());
    out.write(bytes.array(), 0, bytes.size());
  }

  static void skip(InputStream stream) throws IOException {
    stream.skipNBytes(new DataInputStream(stream).readInt());
  }

  /// For the checkpoint that lies in a replica's folder.
  static Preamble readOwn(InputStream stream, Path replicaFolder) throws IOException {
    return new EarlyArchiving(replicaFolder).amend(readFrom(stream));
  }

  static Preamble readFrom(InputStream stream) throws IOException {
    ByteReader in = new ByteReader(stream.readNBytes(new DataInputStream(stream).readInt()));
    if (in.u8() != FORMAT) {
      throw new IOException("the shard's checkpoint has a format that this release does not read");
    }
    LogTally ledger = LogTally.readFrom(in);
    Manifest manifest = Manifest.fromBytes(in.blob());
    Map<String, byte[]> notes = new TreeMap<>();
    while (in.hasMore()) {
      notes.put(in.text(), in.blob());
    }
    return new Preamble(ledger, notes, manifest);
  }
}
