package dev.waypost.cluster.query;

import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.KeptAmendments;
import dev.waypost.engine.query.DeviceScan;
import dev.waypost.engine.query.OpenEpisode;
import dev.waypost.engine.query.SoughtEpisodes;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.record.OpenVisits;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import dev.waypost.store.VisitLog;
import dev.waypost.store.ZoneKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A shard's part in a [Walk] through visits: the finished ones from its log, then the open ones
/// from its engine, in the order of their devices' hashes.
///
/// The open visits of some devices are taken at one entry, and the log is read to exactly that
/// entry. The later devices go on from there. So a visit that ends between two pages is listed
/// once.
record VisitSteps(MemoryBudget memory) {
  static final Method<Walk.Question, Visits> ALL =
      new Method<>("visits/1", Walk.Question.class, Visits.class);
  static final Method<Walk.Question, Visits> OPEN =
      new Method<>("open-visits/1", Walk.Question.class, Visits.class);

  private static final int MAX_VISITS = 5_000;

  /// As JSON, visits took longer to send than to find.
  ///
  /// @param packed takes the place of `visits`
  record Visits(List<Visit> visits, byte @Nullable [] packed, Walk.@Nullable Leg rest)
      implements Walk.Step {
    static Visits answering(Walk.Question question, List<Visit> visits, Walk.@Nullable Leg rest) {
      if (!question.packs()) {
        return new Visits(visits, null, rest);
      }
      var out = new ByteWriter().varint(visits.size());
      visits.forEach(visit -> visit.writeTo(out.text(visit.device())));
      return new Visits(List.of(), out.toByteArray(), rest);
    }

    @Override
    public int count() {
      return packed == null ? visits.size() : new ByteReader(packed).count();
    }

    Stream<Visit> stream() {
      if (packed == null) {
        return visits.stream();
      }
      var in = new ByteReader(packed);
      return IntStream.range(0, in.count()).mapToObj(_ -> Visit.readFrom(in.text(), in));
    }
  }

  /// What a leg has left: some devices, and the log from a place.
  private record Left(DeviceScan.Range devices, AlertPlace from) {
    static Left of(Shard shard, Walk.Question question) {
      var in = new ByteReader(question.place());
      AlertPlace from = in.hasMore() ? AlertPlace.readFrom(in) : AlertPlace.START;
      Long afterHash = in.hasMore() ? in.i64() : null;
      String operator = question.selection().operator();
      return new Left(new DeviceScan.Range(operator, question.slotsAt(shard), afterHash), from);
    }

    Walk.Leg leg(AlertPlace place, @Nullable Long afterHash) {
      var out = new ByteWriter();
      place.writeTo(out);
      SlotRange slots = devices.slots();
      if (afterHash != null) {
        out.i64(afterHash);
        slots = new SlotRange(Math.max(slots.from(), DeviceKey.slot(afterHash)), slots.to());
      }
      return new Walk.Leg(slots, out.toByteArray());
    }

    /// Leaves out the devices that earlier pages have dealt with.
    List<Visit> among(List<Visit> visits) {
      return devices.afterHash() == null
          ? visits
          : visits.stream()
              .filter(
                  visit ->
                      devices.contains(
                          DeviceKey.hash(DeviceKey.of(devices.operator(), visit.device()), 0)))
              .toList();
    }
  }

  /// The open visits of some devices, as of the entry with `stamp`.
  private record Open(List<Visit> visits, long stamp, Walk.@Nullable Leg rest) {}

  Visits all(Shard shard, Walk.Question question) throws IOException {
    Left left = Left.of(shard, question);
    SlotRange slots = left.devices.slots();
    Selection selection = question.selection();
    int limit = Math.min(question.limit(), MAX_VISITS);
    VisitLog log = KeptAmendments.visitsOf(shard);
    long stamp = shard.history().lastStamp();
    VisitLog.Page finished = log.read(selection, slots, left.from, stamp, limit);
    AlertPlace next = finished.next();
    if (next != null || finished.visits().size() == limit) {
      return Visits.answering(
          question,
          left.among(finished.visits()),
          left.leg(next == null ? AlertPlace.after(stamp) : next, left.devices.afterHash()));
    }
    Open open = open(shard, left, selection, limit - finished.visits().size(), true);
    VisitLog.Page meanwhile =
        open.stamp == stamp
            ? new VisitLog.Page(List.of(), null)
            : log.read(selection, slots, AlertPlace.after(stamp), open.stamp, MAX_VISITS);
    // If the log could not be read as far as the open visits, they are read again later.
    AlertPlace shortOf = meanwhile.next();
    return Visits.answering(
        question,
        Stream.of(
                left.among(finished.visits()),
                left.among(meanwhile.visits()),
                shortOf == null ? open.visits : List.<Visit>of())
            .flatMap(List::stream)
            .toList(),
        shortOf == null ? open.rest : left.leg(shortOf, left.devices.afterHash()));
  }

  Visits open(Shard shard, Walk.Question question) throws IOException {
    int room = Math.min(question.limit(), MAX_VISITS);
    Open open = open(shard, Left.of(shard, question), question.selection(), room, false);
    return Visits.answering(question, open.visits, open.rest);
  }

  /// The open visits of as many devices as fit in `room`, and of one at least.
  ///
  /// @param byRecord false for the zones that the devices are in by their alerts
  private Open open(Shard shard, Left left, Selection selection, int room, boolean byRecord)
      throws IOException {
    List<String> devices = new ArrayList<>();
    Long lastHash = null;
    if (selection.device() != null) {
      devices.add(selection.device());
    } else {
      List<DeviceScan.Found> inside = inside(shard, left.devices, selection, room + 1);
      long items = 0;
      for (DeviceScan.Found found : byRecord ? withAdded(inside, shard, left, selection) : inside) {
        items += found.items();
        if (items <= room || devices.isEmpty()) {
          devices.add(found.device());
          lastHash = found.hash();
        }
      }
      lastHash = items > room ? lastHash : null;
    }
    var open = new OpenVisits(selection);
    long stamp =
        shard.withEngine(
            engine -> {
              for (String name : devices) {
                List<OpenEpisode> episodes =
                    engine.queries().openEpisodes(selection.operator(), name, selection.zone());
                if (byRecord) {
                  open.add(shard.dossiers(), name, episodes);
                } else {
                  open.addAsJudged(shard.dossiers(), name, episodes);
                }
              }
              return shard.history().lastStamp();
            });
    requireRoom(selection.operator(), open.episodeCount());
    return new Open(
        open.read(KeptAmendments.visitsOf(shard)),
        stamp,
        lastHash == null ? null : left.leg(AlertPlace.after(stamp), lastHash));
  }

  private static List<DeviceScan.Found> inside(
      Shard shard, DeviceScan.Range range, Selection selection, int wanted) {
    ZoneKeys zones = selection.zoneKeys();
    if (zones != null && zones.hashes().length == 0) {
      return List.of();
    }
    var sought =
        new SoughtEpisodes(zones == null ? _ -> true : zones::mayHave, selection.episode());
    boolean isSearch = selection.zone() == null && (zones != null || selection.episode() != null);
    return Scans.look(
        shard,
        engine ->
            isSearch
                ? engine.scanFor(range, sought, wanted)
                : engine.scanInside(range, selection.zone(), wanted));
  }

  /// Merges in the devices that are in a zone by the record alone.
  private static List<DeviceScan.Found> withAdded(
      List<DeviceScan.Found> inside, Shard shard, Left left, Selection selection) {
    Map<String, DeviceScan.Found> all = new HashMap<>();
    for (String device : OpenVisits.devicesWithAddedStays(shard.dossiers(), selection)) {
      long hash = DeviceKey.hash(DeviceKey.of(selection.operator(), device), 0);
      if (left.devices.contains(hash)) {
        all.put(device, new DeviceScan.Found(device, hash, 1));
      }
    }
    inside.forEach(found -> all.put(found.device(), found));
    return all.values().stream()
        .sorted((a, b) -> Long.compareUnsigned(a.hash(), b.hash()))
        .toList();
  }

  /// Refuses to list one device's episodes if they alone would not fit in the operator's memory.
  /// Nothing stays reserved, since its turns bound how many such lists there are.
  void requireRoom(String operator, long episodes) {
    long bytes = episodes > MAX_VISITS ? episodes * ClusterQueries.BYTES_PER_VISIT : 0;
    memory.reserve(operator, MemoryBudget.Use.ANSWERS, bytes);
    memory.release(operator, MemoryBudget.Use.ANSWERS, bytes);
  }
}
