package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Reclassification;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/// What the history needs of one entry that only an engine can tell. With it, the entry is stored
/// again without being judged. See [Save].
///
/// @param afterStamp that of the entry before
/// @param behind the operators whose work had been put off before it
@SuppressWarnings("ArrayRecordComponent")
record Finding(
    long afterStamp,
    Collection<String> behind,
    byte[] alerts,
    List<Reclassification> reclassified) {
  private static final int OBJECT_BYTES = 100;

  /// An estimate.
  long heapBytes() {
    return alerts.length + OBJECT_BYTES * (1L + behind.size() + reclassified.size());
  }

  void writeTo(ByteWriter out) {
    out.varint(afterStamp).varint(behind.size());
    behind.forEach(out::text);
    out.blob(alerts).varint(reclassified.size());
    for (Reclassification event : reclassified) {
      out.blob(event.key()).signed(event.editMillis());
      out.signed(event.untilMillis()).signed(event.silentMillis());
    }
  }

  static Finding readFrom(ByteReader in) {
    return new Finding(
        in.varint(),
        Stream.generate(in::text).limit(in.count()).toList(),
        in.blob(),
        Stream.generate(
                () -> new Reclassification(in.blob(), in.signed(), in.signed(), in.signed()))
            .limit(in.count())
            .toList());
  }
}
