package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Machine;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/// What brings a resting standby to its owner's state without judging. Unlike a checkpoint it holds
/// no positions, since those are in the standby's log, and it touches no disk. The engine's state
/// follows it.
///
/// @param findings of the entries up to the ledger's last
record HandOff(LogTally ledger, Map<String, byte[]> notes, List<Finding> findings) {
  boolean goesOnFrom(LogTally standbys) {
    return findings.stream().anyMatch(each -> each.afterStamp() == standbys.stamp());
  }

  /// Takes a state that this [#goesOnFrom] through the entries in between, and returns the one that
  /// replaces it.
  ///
  /// @param onMarked is given the stamp of each entry that needs a checkpoint
  ShardState copyInto(ShardState state, Machine.Entries entries, LongConsumer onMarked)
      throws IOException {
    long fromStamp = state.ledger().stamp();
    Iterator<Finding> left =
        findings.stream().filter(each -> each.afterStamp() >= fromStamp).iterator();
    var packing = new EntryPacking();
    synchronized (state) {
      entries.forEach(
          bytes -> {
            ErasedArrivals.Rows read = packing.read(bytes);
            Entry entry = read.entry();
            if (state.ledger().accepts(entry) && state.copy(entry, read.rows(), left.next())) {
              onMarked.accept(state.ledger().stamp());
            }
          });
      if (left.hasNext() || !state.ledger().equals(ledger)) {
        throw new IOException("a hand-off ends at " + ledger + ", not at " + state.ledger());
      }
      return state.withNotes(notes);
    }
  }

  void writeTo(OutputStream out) throws IOException {
    ByteWriter bytes = new ByteWriter();
    ledger.writeTo(bytes);
    Finding.writeAll(findings, bytes);
    notes.forEach((key, value) -> bytes.text(key).blob(value));
    new DataOutputStream(out).writeInt(bytes.size());
    out.write(bytes.array(), 0, bytes.size());
  }

  static HandOff readFrom(InputStream stream) throws IOException {
    ByteReader in = new ByteReader(stream.readNBytes(new DataInputStream(stream).readInt()));
    LogTally ledger = LogTally.readFrom(in);
    List<Finding> findings = Finding.readAll(in);
    Map<String, byte[]> notes = new LinkedHashMap<>();
    while (in.hasMore()) {
      notes.put(in.text(), in.blob());
    }
    return new HandOff(ledger, notes, findings);
  }
}
