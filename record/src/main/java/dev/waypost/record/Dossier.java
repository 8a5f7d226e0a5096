package dev.waypost.record;

import static java.util.stream.Collectors.toSet;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.CloseCall;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.LateStretch;
import dev.waypost.model.LateStretch.Spot;
import dev.waypost.model.Mending;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import dev.waypost.store.StampClock;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What is left to do about one device's visits. Most devices have none.
///
/// @param stamp the entry that last changed it. A [ReviewVerdict] holds only for the stamp that it
///   saw
/// @param fromMillis by the device's clock, from when its visits may be wrong
/// @param toMillis the time of the last position that came late
/// @param stragglers the places of the late positions, if they are few and nothing else is amiss
/// @param progress how far the engine had judged the device at that review
/// @param mending what a straggler has changed, if the engine has mended it and nothing else is
///   amiss
/// @param counted the stragglers since `latecomers` whose gaps the engine has taken off its open
///   stays
record Dossier(
    String operator,
    String device,
    long stamp,
    Need need,
    long fromMillis,
    long toMillis,
    Latecomers latecomers,
    List<Spot> stragglers,
    long progress,
    List<OpenStay> stays,
    @Nullable Mending mending,
    List<Mending> counted,
    FilterStates filter) {
  static final long NONE = Long.MAX_VALUE;
  private static final int MOST_COUNTED = 256;

  /// A flag beside the [Need], which rules before version 6 never set.
  private static final int HAS_FILTER = 0x80;

  /// From the least urgent. The order is part of the format.
  enum Need {
    /// Only its [#stays] are left.
    NOTHING,
    /// The engine's filter still remembers a track that lacked positions, so it may yet decide
    /// otherwise than it would have.
    WATCH,
    /// What the device sends next may change its visits without raising an alert.
    NEXT_POSITION,
    /// So may the end of a wait that the last review's own engine was in.
    TIME,
    REVIEW
  }

  private static final List<Need> NEEDS = List.of(Need.values());

  static Dossier empty(String operator, String device) {
    return new Dossier(
        operator,
        device,
        0,
        Need.NOTHING,
        0,
        0,
        Latecomers.NONE,
        List.of(),
        NONE,
        List.of(),
        null,
        List.of(),
        FilterStates.NONE);
  }

  int slot() {
    return DeviceKey.slot(operator, device);
  }

  boolean isEmpty() {
    return need == Need.NOTHING && stays.isEmpty();
  }

  /// Whether the engine and the record disagree on which zones the device is in.
  static boolean diverge(List<OpenStay> stays) {
    return stays.stream()
        .anyMatch(stay -> stay instanceof OpenStay.Added || stay instanceof OpenStay.Hidden);
  }

  /// After an entry has brought late positions.
  Dossier late(long entry, LateStretch late) {
    List<Spot> spots =
        need == Need.NOTHING ? late.stragglers() : LateStretch.join(stragglers, late.stragglers());
    return widened(
            entry,
            Need.REVIEW,
            late.fromMillis(),
            late.toMillis(),
            latecomers.and(
                Math.min(entry, late.cameMillis() * 1000), late.fromMillis(), late.toMillis()),
            spots,
            progress)
        .withFilter(filter.after(late));
  }

  /// After an entry has mended a straggler. What that changes holds only if all was right before.
  Dossier mended(long entry, StampClock clock, Mending mended, Rules rules) {
    long millis = mended.timeMillis();
    if (!mended.wasReported()) {
      return mendedAtOnce(entry, clock, mended, rules);
    }
    boolean wasAllAmiss = stragglers.size() == 1 && toMillis == millis;
    return wasAllAmiss && !mended.changesVisits()
        ? done().withStays(entry, stays)
        : lateAt(entry, clock, millis).with(entry, stays, wasAllAmiss ? mended : null, counted);
  }

  private Dossier mendedAtOnce(long entry, StampClock clock, Mending mended, Rules rules) {
    long millis = mended.timeMillis();
    // After a review, the record may have a visit there that the engine lacks.
    boolean mayDiffer =
        need != Need.NOTHING
            && mending == null
            && stragglers.isEmpty()
            && rules.has(Provision.MENDED_STRAGGLERS_ARE_LATECOMERS);
    Dossier next =
        mended.changesVisits() || mayDiffer ? lateAt(entry, clock, millis) : alerted(entry, millis);
    if (next.latecomers.equals(Latecomers.NONE)) {
      return next;
    }
    List<Mending> known = new ArrayList<>(counted);
    if (known.size() < MOST_COUNTED) {
      known.add(mended);
    }
    return next.with(entry, stays, need == Need.NOTHING ? mended : next.mending, known);
  }

  /// After an entry with a close call.
  Dossier closeCall(long entry, StampClock clock, CloseCall call) {
    boolean mayDiffer =
        (mending != null && mending.movesAnOpenStartBy(call.slackMillis()))
            || stays.stream()
                .anyMatch(
                    stay ->
                        stay instanceof OpenStay.Adjusted adjusted
                            && Math.abs(adjusted.startShiftMillis()) >= call.slackMillis());
    return mayDiffer ? lateAt(entry, clock, call.timeMillis()) : this;
  }

  /// After an entry has shown that late positions change a visit at `millis`.
  Dossier lateAt(long entry, StampClock clock, long millis) {
    return widened(
        entry,
        Need.REVIEW,
        millis,
        millis,
        latecomers.and(clock.micros(entry), millis, millis),
        List.of(),
        progress);
  }

  /// After an entry has presumed an alert at `millis` from the silence after position `seq`.
  Dossier presumed(long entry, long millis, long seq) {
    return need == Need.NOTHING
        ? widened(
            entry,
            Need.NEXT_POSITION,
            millis,
            millis,
            latecomers,
            List.of(),
            Present.progress(seq, true))
        : widened(entry, Need.REVIEW, millis, millis, latecomers, List.of(), progress);
  }

  /// After an entry has logged an alert at `millis` that the record may already have a visit for.
  Dossier inDoubtAt(long entry, long millis) {
    return widened(entry, Need.REVIEW, millis, millis, latecomers, List.of(), progress);
  }

  /// After an entry has logged any other alert at `millis`.
  Dossier alerted(long entry, long millis) {
    return need == Need.NOTHING
        ? this
        : widened(entry, Need.REVIEW, millis, toMillis, latecomers, stragglers, progress)
            .with(entry, stays, mending, counted);
  }

  /// With a stretch that also holds this one.
  Dossier spanning(long from, long to) {
    return widened(stamp, need, from, to, latecomers, List.of(), progress);
  }

  private Dossier widened(
      long entry, Need now, long from, long to, Latecomers late, List<Spot> spots, long seq) {
    boolean fresh = need == Need.NOTHING;
    return new Dossier(
        operator,
        device,
        entry,
        now,
        fresh ? from : Math.min(from, fromMillis),
        fresh ? to : Math.max(to, toMillis),
        late,
        spots,
        seq,
        stays,
        null,
        counted,
        filter);
  }

  /// After an erasure, which may take its stragglers and the stays that they mended. The new stamp
  /// voids any verdict that is on its way.
  Dossier erased(long entry, Erasure order) {
    List<Mending> left =
        counted.stream()
            .filter(each -> !order.overlaps(earliestOf(each), each.timeMillis()))
            .toList();
    Predicate<OpenStay> isErased =
        stay ->
            stay instanceof OpenStay.Listed listed
                && order.overlaps(listed.fromMillis(), listed.toMillis());
    return withoutMending()
        .with(entry, stays.stream().filter(isErased.negate()).toList(), null, left)
        .withFilter(FilterStates.NONE);
  }

  private static long earliestOf(Mending mended) {
    return mended.logged().stream()
        .mapToLong(Mending.Stay::enteredAtMillis)
        .reduce(mended.timeMillis(), Math::min);
  }

  /// For when the visits must be found from the track after all.
  Dossier withoutMending() {
    return spanning(fromMillis, toMillis);
  }

  Dossier withStays(long entry, List<OpenStay> others) {
    return with(entry, others, mending, counted);
  }

  private Dossier with(
      long entry, List<OpenStay> others, @Nullable Mending mended, List<Mending> known) {
    return new Dossier(
        operator,
        device,
        entry,
        need,
        fromMillis,
        toMillis,
        latecomers,
        stragglers,
        progress,
        others,
        mended,
        known,
        filter);
  }

  /// After a review, which has found the visits before `from` to be right.
  Dossier reviewed(Need left, long from, Latecomers late, long seq, List<OpenStay> others) {
    return new Dossier(
        operator,
        device,
        stamp,
        left,
        from,
        toMillis,
        late,
        List.of(),
        seq,
        others,
        null,
        List.of(),
        left == Need.NOTHING ? FilterStates.NONE : filter);
  }

  Dossier withFilter(FilterStates states) {
    return new Dossier(
        operator,
        device,
        stamp,
        need,
        fromMillis,
        toMillis,
        latecomers,
        stragglers,
        progress,
        stays,
        mending,
        counted,
        need == Need.NOTHING ? FilterStates.NONE : states);
  }

  /// After a review of only the part before `from`.
  Dossier restFrom(long from, List<OpenStay> others) {
    return new Dossier(
        operator,
        device,
        stamp,
        Need.REVIEW,
        from,
        toMillis,
        Latecomers.IN_PART,
        List.of(),
        progress,
        others,
        null,
        counted,
        filter);
  }

  /// With nothing left to review.
  Dossier done() {
    return reviewed(Need.NOTHING, fromMillis, Latecomers.NONE, progress, stays);
  }

  /// Whether it has gained none since it was as `earlier` is.
  boolean hasLatePositionsOf(Dossier earlier) {
    return latecomers.stamp() == earlier.latecomers.stamp()
        && toMillis == earlier.toMillis
        && stragglers.equals(earlier.stragglers);
  }

  /// Whether a row is among those that have come late since the last review.
  boolean cameLate(SavedRow row) {
    return latecomers.mayHave(row) && row.timeMillis() <= toMillis;
  }

  /// The times of those of them that a published visit has as observed all the same. The engine
  /// takes a gap off only the stays that it has open.
  Set<Long> countedIn(Visit visit) {
    if (staysByEpisode().get(visit.episode()) instanceof OpenStay.Added) {
      return Set.of();
    }
    return counted.stream()
        .filter(each -> visit.endMillis() > each.throughMillis())
        .filter(
            each ->
                each.logged().stream().noneMatch(stay -> stay.episode().equals(visit.episode())))
        .map(Mending::timeMillis)
        .collect(toSet());
  }

  /// Whether the engine has done anything since the last review that another must look at.
  boolean hasNews(@Nullable DeviceStatus status) {
    return need == Need.REVIEW || (need != Need.NOTHING && progress != Present.progressOf(status));
  }

  Map<String, OpenStay> staysByEpisode() {
    Map<String, OpenStay> all = new LinkedHashMap<>();
    stays.forEach(stay -> all.put(stay.episode(), stay));
    return all;
  }

  /// The record's open visits, given the engine's. `amend` gives the others their amendments.
  List<Visit> openVisits(List<Visit> raw, UnaryOperator<Visit> amend) {
    Map<String, OpenStay> byEpisode = staysByEpisode();
    List<Visit> open = new ArrayList<>();
    for (Visit visit : raw) {
      OpenStay stay = byEpisode.get(visit.episode());
      if (stay == null) {
        open.add(amend.apply(visit));
      } else if (stay instanceof OpenStay.Adjusted adjusted) {
        open.add(adjusted.apply(visit));
      }
    }
    open.addAll(added());
    return open;
  }

  List<Visit> added() {
    return OpenStay.added(stays);
  }

  byte[] toBytes() {
    var out =
        new ByteWriter(64)
            .text(operator)
            .text(device)
            .varint(stamp)
            .u8(need.ordinal() | (filter.all().isEmpty() ? 0 : HAS_FILTER));
    latecomers.writeTo(out.signed(fromMillis).signed(toMillis));
    out.varint(stragglers.size());
    stragglers.forEach(spot -> out.i32(spot.latE7()).i32(spot.lonE7()));
    out.signed(progress).varint(stays.size());
    stays.forEach(stay -> stay.writeTo(out));
    out.bool(mending != null);
    if (mending != null) {
      mending.writeTo(out);
    }
    out.varint(counted.size());
    counted.forEach(each -> each.writeTo(out));
    if (!filter.all().isEmpty()) {
      filter.writeTo(out);
    }
    return out.toByteArray();
  }

  static Dossier fromBytes(byte[] bytes) {
    return readFrom(new ByteReader(bytes));
  }

  static Dossier readFrom(ByteReader in) {
    String operator = in.text();
    String device = in.text();
    long stamp = in.varint();
    int need = in.u8();
    return new Dossier(
        operator,
        device,
        stamp,
        NEEDS.get(need & ~HAS_FILTER),
        in.signed(),
        in.signed(),
        Latecomers.readFrom(in),
        Stream.generate(() -> new Spot(in.i32(), in.i32())).limit(in.count()).toList(),
        in.signed(),
        Stream.generate(() -> OpenStay.readFrom(device, in)).limit(in.count()).toList(),
        in.bool() ? Mending.readFrom(in) : null,
        Stream.generate(() -> Mending.readFrom(in)).limit(in.count()).toList(),
        (need & HAS_FILTER) == 0 ? FilterStates.NONE : FilterStates.readFrom(in));
  }
}
