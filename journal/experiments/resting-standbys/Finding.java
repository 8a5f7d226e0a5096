package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Reclassification;
import dev.waypost.store.ShardHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// What judging one entry added to the history, besides the entry's own rows.
///
/// @param afterStamp that of the entry before
@SuppressWarnings("ArrayRecordComponent")
record Finding(long afterStamp, byte[] alerts, ShardHistory.Context context) {
  private static final int OBJECT_BYTES = 100;

  /// An estimate.
  long heapBytes() {
    return alerts.length
        + OBJECT_BYTES
            * (1L + context.reclassified().size() + context.retired().size() + hindrances().size());
  }

  private Map<String, Hindrance> hindrances() {
    return requireNonNull(context.hindrances());
  }

  static void writeAll(List<Finding> findings, ByteWriter out) {
    out.varint(findings.size());
    Map<String, Hindrance> hindrances = Map.of();
    for (Finding each : findings) {
      ShardHistory.Context context = each.context;
      out.varint(each.afterStamp).blob(each.alerts);
      out.varint(context.version()).signed(context.editMillis());
      out.varint(context.reclassified().size());
      for (Reclassification event : context.reclassified()) {
        out.blob(event.key()).signed(event.editMillis());
        out.signed(event.untilMillis()).signed(event.silentMillis());
      }
      out.varint(context.retired().size());
      context.retired().forEach(out::blob);
      boolean changed = !each.hindrances().equals(hindrances);
      out.bool(changed);
      if (changed) {
        hindrances = each.hindrances();
        out.varint(hindrances.size());
        hindrances.forEach(
            (operator, its) -> out.text(operator).signed(its.stoodMillis()).signed(its.terms()));
      }
    }
  }

  static List<Finding> readAll(ByteReader in) {
    List<Finding> findings = new ArrayList<>();
    Map<String, Hindrance> hindrances = Map.of();
    for (int left = in.count(); left > 0; left--) {
      long afterStamp = in.varint();
      byte[] alerts = in.blob();
      long version = in.varint();
      long editMillis = in.signed();
      List<Reclassification> reclassified =
          Stream.generate(
                  () -> new Reclassification(in.blob(), in.signed(), in.signed(), in.signed()))
              .limit(in.count())
              .toList();
      List<byte[]> retired = Stream.generate(in::blob).limit(in.count()).toList();
      hindrances = in.bool() ? readHindrances(in) : hindrances;
      var context =
          new ShardHistory.Context(version, editMillis, reclassified, retired, hindrances);
      findings.add(new Finding(afterStamp, alerts, context));
    }
    return findings;
  }

  private static Map<String, Hindrance> readHindrances(ByteReader in) {
    Map<String, Hindrance> hindrances = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      hindrances.put(in.text(), Hindrance.of(in.signed(), in.signed()));
    }
    return hindrances;
  }
}
