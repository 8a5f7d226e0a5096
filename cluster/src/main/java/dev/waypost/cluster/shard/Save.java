package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Machine;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.UnknownFormatException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/// The start of a shard's save, which the engine's state follows. Unlike a checkpoint, a save
/// leaves the history's open segments as they are. It has no positions, since the log has those.
///
/// ```
/// save: i32 length | u8 format | varint the checkpoint's stamp | the ledger
///       | i32 length | the notes | (i32 length | finding)* | i32 0
/// ```
///
/// @param findings of the entries from the checkpoint up to the ledger's last. There is one at
///   least
record Save(LogTally ledger, Map<String, byte[]> notes, List<Finding> findings) {
  private static final int FORMAT = 1;

  /// Which checkpoint a save goes on from, and how far.
  record Span(long fromStamp, LogTally ledger) {
    static Span readFrom(InputStream stream) throws IOException {
      ByteReader in = readPiece(stream);
      UnknownFormatException.unlessEqual("a shard's save", in.u8(), FORMAT);
      return new Span(in.varint(), LogTally.readFrom(in));
    }
  }

  /// Loads the engine's state, which follows a save's start.
  interface Loader {
    Judging load() throws IOException;
  }

  /// Takes the checkpoint's state through the entries in between, without judging them, while this
  /// thread loads the engine. Each takes a cold node seconds. Returns the state that replaces the
  /// checkpoint's. If this throws, neither can be used.
  ///
  /// @param onUnpacked see [Checkpoints#onUnpacked]
  ShardState bringUp(
      ShardState state,
      Machine.Entries entries,
      IntConsumer onUnpacked,
      Loader engine,
      Executor thread)
      throws IOException {
    CompletableFuture<Void> stored =
        CompletableFuture.runAsync(
            () -> {
              synchronized (state) {
                try {
                  store(state, entries, onUnpacked);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              }
            },
            thread);
    Judging loaded;
    try {
      loaded = engine.load();
    } finally {
      stored.exceptionally(_ -> null).join();
    }
    if (stored.isCompletedExceptionally()) {
      throw new IOException(stored.exceptionNow());
    }
    synchronized (state) {
      return state.withNotes(notes, findings, loaded);
    }
  }

  private void store(ShardState state, Machine.Entries entries, IntConsumer onUnpacked)
      throws IOException {
    Iterator<Finding> left = findings.iterator();
    var packing = new EntryPacking();
    entries.forEach(
        bytes -> {
          try (EntryPacking.Opened read = packing.read(bytes)) {
            onUnpacked.accept(read.plainBytes() - bytes.remaining());
            if (state.ledger().accepts(read.entry())) {
              state.store(read.entry(), read.rows(), left.next());
            }
          }
        });
    if (left.hasNext() || !state.ledger().equals(ledger)) {
      throw new IOException("the save ends at " + ledger + ", and the log at " + state.ledger());
    }
  }

  void writeTo(OutputStream out) throws IOException {
    var bytes = new ByteWriter().u8(FORMAT).varint(findings.getFirst().afterStamp());
    ledger.writeTo(bytes);
    writePiece(bytes, out);
    notes.forEach((key, value) -> bytes.text(key).blob(value));
    writePiece(bytes, out);
    for (Finding finding : findings) {
      finding.writeTo(bytes);
      writePiece(bytes, out);
    }
    writePiece(bytes, out);
  }

  private static void writePiece(ByteWriter bytes, OutputStream out) throws IOException {
    new DataOutputStream(out).writeInt(bytes.size());
    out.write(bytes.array(), 0, bytes.size());
    bytes.clear();
  }

  static Save readFrom(InputStream stream) throws IOException {
    Span span = Span.readFrom(stream);
    Map<String, byte[]> notes = new TreeMap<>();
    for (ByteReader in = readPiece(stream); in.hasMore(); ) {
      notes.put(in.text(), in.blob());
    }
    List<Finding> findings = new ArrayList<>();
    for (ByteReader in = readPiece(stream); in.hasMore(); in = readPiece(stream)) {
      findings.add(Finding.readFrom(in));
    }
    return new Save(span.ledger, notes, findings);
  }

  private static ByteReader readPiece(InputStream stream) throws IOException {
    return new ByteReader(stream.readNBytes(new DataInputStream(stream).readInt()));
  }
}
