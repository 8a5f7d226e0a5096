package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/// What is to be judged again. It fixes all the input, so every owner finds the same visits.
///
/// @param zones empty for all
/// @param devices empty for all
/// @param catalogVersion whose dated revisions count, whenever they were saved
/// @param throughMillis the positions that had been saved by then count. Once it is applied, so do
///   those that have come live since
public record Recomputation(
    String operator,
    long fromMillis,
    long toMillis,
    Set<String> zones,
    Set<String> devices,
    long catalogVersion,
    long throughMillis) {

  boolean hasZone(String zone) {
    return zones.isEmpty() || zones.contains(zone);
  }

  boolean hasDevice(String device) {
    return devices.isEmpty() || devices.contains(device);
  }

  /// The same job, for some of its devices.
  public Recomputation only(Set<String> some) {
    return new Recomputation(
        operator, fromMillis, toMillis, zones, some, catalogVersion, throughMillis);
  }

  /// Whether it is no older than another of its operator's, and judges all that that does.
  boolean covers(Recomputation other) {
    return throughMillis >= other.throughMillis
        && fromMillis <= other.fromMillis
        && toMillis >= other.toMillis
        && includes(zones, other.zones)
        && includes(devices, other.devices);
  }

  private static boolean includes(Set<String> ids, Set<String> others) {
    return ids.isEmpty() || (!others.isEmpty() && ids.containsAll(others));
  }

  /// Whether a row may be used. Those that were imported after the job began wait for another.
  boolean counts(boolean isImported, long savedMillis) {
    return !isImported || savedMillis <= throughMillis;
  }

  /// The last time of the period. One that reaches into the future ends when the job began.
  long lastMillis() {
    return Math.min(toMillis - 1, throughMillis);
  }

  /// The same for a device with these rows, whose clock may be ahead.
  long lastMillisOf(List<SavedRow> rows) {
    long lastMillis =
        rows.stream()
            .filter(row -> row.arrivalMillis() <= throughMillis)
            .mapToLong(SavedRow::timeMillis)
            .reduce(throughMillis, Math::max);
    return Math.min(toMillis - 1, lastMillis);
  }

  /// Names as much of a stretch as lies in the period.
  Unjudged unjudged(String device, long firstMillis, long lastMillis, Unjudged.Cause cause) {
    return new Unjudged(
        operator,
        device,
        Math.clamp(firstMillis, fromMillis, toMillis),
        Math.clamp(lastMillis, fromMillis, toMillis),
        cause);
  }

  boolean touches(Unjudged stretch) {
    return hasDevice(stretch.device())
        && stretch.fromMillis() <= toMillis
        && stretch.toMillis() >= fromMillis;
  }

  /// Whether it may have judged a position from `millis` on, of a device that keeps our time.
  boolean mayReach(long millis) {
    return millis < Math.min(toMillis, throughMillis) + Limits.CLOCK_TOLERANCE_MILLIS;
  }

  /// Nothing that is timed from `millis` on was saved before this stamp, unless its clock was over
  /// a day ahead.
  long firstStampOf(long millis) {
    return (Math.max(Limits.DAY, Math.min(millis, throughMillis)) - Limits.DAY) * 1000;
  }

  public byte[] toBytes() {
    var out = new ByteWriter().text(operator).signed(fromMillis).signed(toMillis);
    for (Set<String> ids : List.of(zones, devices)) {
      out.varint(ids.size());
      new TreeSet<>(ids).forEach(out::text);
    }
    return out.varint(catalogVersion).signed(throughMillis).toByteArray();
  }

  static Recomputation fromBytes(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new Recomputation(
        in.text(), in.signed(), in.signed(), readIds(in), readIds(in), in.varint(), in.signed());
  }

  private static Set<String> readIds(ByteReader in) {
    return Set.copyOf(Stream.generate(in::text).limit(in.count()).toList());
  }
}
