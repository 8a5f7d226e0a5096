package dev.waypost.record;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.Erasing;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ClockDoubt;
import dev.waypost.model.CloseCall;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.ErasedPeriod;
import dev.waypost.model.Erasure;
import dev.waypost.model.LateStretch;
import dev.waypost.model.Mending;
import dev.waypost.model.Outcome;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Correction;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.StampClock;
import dev.waypost.store.Visit;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The [Dossier]s of a shard's devices. They follow from its log alone, and lie among its notes, so
/// checkpoints, backups and splits carry them.
///
/// One thread at a time may change them. Reading is as safe as the notes are.
public final class Dossiers {
  private static final String PREFIX = "dossier/";

  private final NavigableMap<String, byte[]> notes;
  final ClockDoubts doubts;
  private final GuessNotes guesses;

  /// The notes of those that need anything. Most only keep the start of a stay.
  private final NavigableMap<String, byte[]> needy = new ConcurrentSkipListMap<>();

  /// The keys that have been put there or removed.
  final RecentKeys changedNeeds = new RecentKeys();

  /// How many dossiers have each hash of a device's key. It spares most alerts a look at the notes.
  private final Long2IntOpenHashMap hashes = new Long2IntOpenHashMap();

  private final Map<String, Long> heapBytes = new ConcurrentHashMap<>();

  /// No recomputation reaches beyond this. It spares live alerts a look at the notes.
  private long recomputedMillis;

  /// Drops the dossiers of devices that are not among `slots`, as after a split.
  public Dossiers(NavigableMap<String, byte[]> notes, SlotRange slots) {
    this.notes = notes;
    doubts = new ClockDoubts(notes);
    guesses = new GuessNotes(notes);
    guesses.keepOnly(slots);
    recomputedMillis = new Recomputed(notes).lastMillis();
    for (byte[] note : List.copyOf(of(null).values())) {
      Dossier dossier = Dossier.fromBytes(note);
      if (slots.contains(dossier.slot())) {
        hashes.addTo(hashOf(dossier), 1);
        list(dossier, keyOf(dossier.operator(), dossier.device()), note, 0);
      } else {
        notes.remove(keyOf(dossier.operator(), dossier.device()));
      }
    }
  }

  /// Takes in what the engine made of the entry with `stamp`, and then the entry's verdicts. The
  /// corrections of both are added to `alerts`, which have yet to be appended to `history`.
  public void follow(
      long stamp,
      Rules rules,
      Outcome outcome,
      AlertWriter alerts,
      List<ReviewVerdict> verdicts,
      ShardHistory history) {
    if (rules.isBeforeV4()) {
      outcome.amendments().forEach(amendment -> history.amend(stamp, amendment));
    } else {
      guesses.add(outcome.guesses(), history.clock().millis(stamp));
      List<Mending> mended = outcome.mended();
      mended.stream().filter(Dossiers::asksForAnything).forEach(each -> follow(stamp, rules, each));
      for (CloseCall call : outcome.closeCalls()) {
        if (hashes.containsKey(DeviceKey.tableHash(call.key(), 0))) {
          put(get(call.key()).closeCall(stamp, history.clock(), call));
        }
      }
      List<ClockDoubt> doubted = outcome.doubtedClocks();
      doubts.follow(history.lastMicros(), history.clock().micros(stamp), doubted);
      for (ClockDoubt doubt : doubted) {
        Dossier dossier = get(doubt.key());
        put(dossier.alerted(stamp, dossier.fromMillis()).withoutMending());
      }
      follow(stamp, rules, alerts, outcome.amendments(), outcome.late(), verdicts);
      // These matter only to a review, which this entry may just have called for.
      mended.stream()
          .filter(each -> !asksForAnything(each))
          .forEach(each -> follow(stamp, rules, each));
    }
  }

  private static boolean asksForAnything(Mending mending) {
    return mending.changesVisits() || mending.wasReported();
  }

  private void follow(long stamp, Rules rules, Mending mending) {
    if (asksForAnything(mending) || hashes.containsKey(DeviceKey.tableHash(mending.key(), 0))) {
      put(get(mending.key()).mended(stamp, StampClock.in(notes), mending, rules));
    }
  }

  private void follow(
      long stamp,
      Rules rules,
      AlertWriter alerts,
      List<Amendment> amendments,
      List<LateStretch> late,
      List<ReviewVerdict> verdicts) {
    if (alerts.size() == 0 && late.isEmpty() && verdicts.isEmpty()) {
      return;
    }
    var corrections = new ByteWriter(0);
    Map<String, List<Amendment>> amended = new HashMap<>();
    amendments.forEach(
        each -> amended.computeIfAbsent(each.episode(), _ -> new ArrayList<>()).add(each));
    for (AlertCursor group = alerts.cursor(); group.next(); ) {
      if (!amended.isEmpty()
          || hashes.containsKey(DeviceKey.tableHash(group.array(), group.offset()))
          || needsReview(group)) {
        put(afterAlerts(stamp, rules, group, amended, corrections));
      }
      if (recomputedMillis != Long.MIN_VALUE
          && rules.has(Provision.ALERTS_IN_RECOMPUTED_TIME_ARE_REVIEWED)) {
        reviewIfRecomputed(stamp, group);
      }
    }
    for (LateStretch stretch : late) {
      put(get(stretch.key()).late(stamp, stretch));
    }
    for (ReviewVerdict verdict : verdicts) {
      Dossier found = verdict.dossier;
      if (get(found.operator(), found.device()).stamp() == found.stamp()) {
        corrections.raw(verdict.groups);
        if (verdict.overrules) {
          doubts.drop(found.operator(), found.device());
        }
        Unjudged left = verdict.unjudged;
        if (left != null) {
          (rules.has(Provision.UNJUDGED_STRETCHES_HAVE_CAUSES)
                  ? left
                  : Unjudged.withNoCause(found, left.toMillis()))
              .noteIn(notes, StampClock.in(notes).millis(stamp), rules);
        }
        put(found.withStays(stamp, found.stays()));
      }
    }
    if (corrections.size() > 0) {
      alerts.append(corrections.toByteArray(), 0);
    }
  }

  /// The engine knows nothing of the visits that a recomputation has made, so its own may overlap
  /// them, or follow zones that they have replaced.
  private void reviewIfRecomputed(long stamp, AlertCursor group) {
    for (AlertItems item = group.items(); item.nextStay(); ) {
      long millis = item.timeMillis();
      if (millis <= recomputedMillis
          && item.type() != Alert.Type.LINGER
          && new Recomputed(notes).hasJudged(group.operator(), group.device(), millis)) {
        put(get(group.operator(), group.device()).inDoubtAt(stamp, millis));
        return;
      }
    }
  }

  /// Whether silence or late positions decided these alerts. That holds for all of a group or none.
  private static boolean needsReview(AlertCursor group) {
    AlertItems item = group.items();
    return item.next()
        && !item.type().isNotice()
        && (isPresumed(item.flags()) || (item.flags() & Alert.LATE) != 0);
  }

  static boolean isPresumed(int flags) {
    return (flags & (Alert.PRESUMED | Alert.ZONE_EDIT)) == Alert.PRESUMED;
  }

  private Dossier afterAlerts(
      long stamp,
      Rules rules,
      AlertCursor group,
      Map<String, List<Amendment>> amended,
      ByteWriter out) {
    Dossier dossier = get(group.operator(), group.device());
    Map<String, OpenStay> stays = dossier.staysByEpisode();
    for (Alert alert : group.alerts()) {
      List<Amendment> amendments = amended.getOrDefault(alert.episode(), List.of());
      if (alert.type() == Alert.Type.LINGER || alert.type().isNotice()) {
        continue;
      }
      boolean isListed =
          rules.has(Provision.LATE_VISITS_ARE_DECIDED_ONCE)
              && new LoggedTwice(stays, out).take(alert);
      if (alert.type() == Alert.Type.ENTER) {
        adjustStart(alert, amendments, stays);
      } else if (!isListed) {
        close(alert, amendments, stays.remove(alert.episode()), out);
      }
      if (alert.has(Alert.LATE) && dossier.need() == Dossier.Need.NOTHING) {
        dossier = dossier.lateAt(stamp, StampClock.in(notes), alert.timeMillis());
      }
      dossier =
          isPresumed(alert.flags())
              ? dossier.presumed(stamp, alert.timeMillis(), alert.decidedSeq())
              : dossier.alerted(stamp, alert.timeMillis());
    }
    List<OpenStay> left = List.copyOf(stays.values());
    return left.equals(dossier.stays()) ? dossier : dossier.withStays(stamp, left);
  }

  private static void adjustStart(
      Alert enter, List<Amendment> amendments, Map<String, OpenStay> stays) {
    for (Amendment amendment : amendments) {
      if (amendment.enteredAtMillis() != Position.ABSENT) {
        long shift = amendment.enteredAtMillis() - enter.timeMillis();
        stays.put(enter.episode(), new OpenStay.Adjusted(enter.episode(), shift, 0));
      }
    }
  }

  /// Voids an exit that does not give its visit's first version, and gives that version.
  private static void close(
      Alert exit, List<Amendment> amendments, @Nullable OpenStay stay, ByteWriter out) {
    Visit logged = Visit.endedBy(exit);
    Visit visit = logged;
    for (Amendment amendment : amendments) {
      if (amendment.exitedAtMillis() != Position.ABSENT) {
        visit = visit.with(amendment);
      }
    }
    if (stay instanceof OpenStay.Adjusted adjusted) {
      visit = adjusted.apply(visit);
    }
    if (stay != null || visit.amended()) {
      Correction.first(Correction.Kind.VOIDS_EXIT, exit.operator(), logged).writeTo(out);
    }
    if (visit.amended() && !(stay instanceof OpenStay.Hidden)) {
      Correction.first(Correction.Kind.STANDS, exit.operator(), visit).writeTo(out);
    }
  }

  private Dossier get(byte[] key) {
    String operator = DeviceKey.operator(key, 0);
    String device = DeviceKey.device(key, 0);
    return hashes.containsKey(DeviceKey.tableHash(key, 0))
        ? get(operator, device)
        : Dossier.empty(operator, device);
  }

  /// The open stays that an erasure has ended, by their episodes.
  ///
  /// @param closedInRecord those of the engine that late positions had shown to be over
  /// @param judgedMillis see [Erasing.Outcome]
  public record Ended(List<String> visits, List<String> closedInRecord, long judgedMillis) {}

  /// Takes what an erasure covers out of the engine and the dossiers. What is to be reviewed stays.
  public Ended erase(long stamp, Erasure order, CurrentEngine engine) {
    String operator = order.operator();
    String device = order.device();
    ErasedPeriod period = ErasedPeriod.loggedAt(order, StampClock.in(notes).millis(stamp));
    Unjudged.erase(notes, order);
    new Claims(notes).dropOf(operator);
    if (device == null) {
      engine.slices().forEach(slice -> slice.erasing().erase(period, Set.of()));
      dropAll(operator, name -> !engine.queries().has(operator, name));
      return new Ended(List.of(), List.of(), Position.ABSENT);
    }
    Dossier dossier = get(operator, device);
    List<Visit> judged = OpenVisits.of(engine.queries().device(operator, device).orElse(null));
    Map<String, OpenStay> stays = dossier.staysByEpisode();
    Set<String> ended =
        dossier.openVisits(judged, visit -> visit).stream()
            .filter(visit -> stays.containsKey(visit.episode()))
            .filter(
                visit ->
                    period.covers(
                        visit.enteredAtMillis(), visit.lastInsideAtMillis(), Long.MAX_VALUE))
            .map(Visit::episode)
            .collect(Collectors.toCollection(TreeSet::new));
    Erasing.Outcome outcome = engine.sliceOf(operator, device).erasing().erase(period, ended);
    ended.addAll(outcome.ended());
    if (outcome.isGone()) {
      put(Dossier.empty(operator, device));
      doubts.drop(operator, device);
    } else {
      putErased(stamp, order, ended);
    }
    Predicate<String> isClosed = episode -> stays.get(episode) instanceof OpenStay.Hidden;
    return new Ended(
        ended.stream().filter(isClosed.negate()).toList(),
        ended.stream().filter(isClosed).toList(),
        outcome.judgedMillis());
  }

  /// See [Erasing#endStays].
  public Erasing.Outcome endErasedStays(long stamp, Erasure order, Erasing erasing) {
    Erasing.Outcome outcome = erasing.endStays(order);
    if (!outcome.ended().isEmpty()) {
      putErased(stamp, order, Set.copyOf(outcome.ended()));
    }
    return outcome;
  }

  /// Forgets the open stays that an erasure has ended.
  public void putErased(long stamp, Erasure order, Set<String> ended) {
    Dossier dossier = get(order.operator(), requireNonNull(order.device())).erased(stamp, order);
    put(
        dossier.withStays(
            stamp,
            dossier.stays().stream().filter(stay -> !ended.contains(stay.episode())).toList()));
  }

  /// Asks for a review of a time at which an erasure has taken a visit from outside its period. An
  /// earlier version of that visit reached into the period, so it can only come back as a new one.
  public void reviewAfter(Erasure order, long stamp, long millis) {
    put(get(order.operator(), requireNonNull(order.device())).inDoubtAt(stamp, millis));
  }

  private void dropAll(String operator, Predicate<String> devices) {
    List.copyOf(of(operator).values()).stream()
        .map(note -> Dossier.fromBytes(note).device())
        .filter(devices)
        .forEach(device -> put(Dossier.empty(operator, device)));
    doubts.dropAll(operator);
    new Recomputed(notes).dropAll(operator);
  }

  /// [#erase] for the entries that release 0.4.0 logged. Returns the episodes of the device's open
  /// stays that overlap the period.
  public List<String> forget(long stamp, Erasure order, Engine engine) {
    String operator = order.operator();
    String device = order.device();
    Unjudged.erase(notes, order);
    notes.remove(Claims.NOTE);
    if (device == null) {
      engine.forget(order, true);
      dropAll(operator, _ -> true);
      return List.of();
    }
    Dossier dossier = get(operator, device);
    List<Visit> judged = OpenVisits.of(engine.queries().device(operator, device).orElse(null));
    List<String> episodes =
        Stream.concat(judged.stream(), dossier.openVisits(judged, visit -> visit).stream())
            .filter(visit -> order.overlaps(visit.enteredAtMillis(), visit.endMillis()))
            .map(Visit::episode)
            .distinct()
            .toList();
    if (engine.forget(order, !episodes.isEmpty())) {
      put(Dossier.empty(operator, device));
      doubts.drop(operator, device);
    } else {
      put(dossier.erased(stamp, order));
    }
    return episodes;
  }

  /// Notes that a recomputation is being applied. The new stamps void the verdicts that are on
  /// their way, whose reviews did not know of it.
  public void recomputing(long stamp, Recomputed.Note note) {
    new Recomputed(notes).put(note);
    recomputedMillis = Math.max(recomputedMillis, note.job().lastMillis());
    for (byte[] each : List.copyOf(needy(note.job().operator()).values())) {
      Dossier dossier = Dossier.fromBytes(each);
      put(dossier.withStays(stamp, dossier.stays()));
    }
  }

  Dossier get(String operator, String device) {
    byte[] note = notes.get(keyOf(operator, device));
    return note == null ? Dossier.empty(operator, device) : Dossier.fromBytes(note);
  }

  private void put(Dossier dossier) {
    String key = keyOf(dossier.operator(), dossier.device());
    byte[] note = dossier.isEmpty() ? null : dossier.toBytes();
    byte[] before = note == null ? notes.remove(key) : notes.put(key, note);
    long bytesBefore = before == null ? 0 : heapBytesOf(key, before, needy.containsKey(key));
    list(dossier, key, note, bytesBefore);
    if (before == null && note != null) {
      hashes.addTo(hashOf(dossier), 1);
    } else if (before != null && note == null && hashes.addTo(hashOf(dossier), -1) == 1) {
      hashes.remove(hashOf(dossier));
    }
  }

  /// Notes a dossier's need and its memory.
  private void list(Dossier dossier, String key, byte @Nullable [] note, long bytesBefore) {
    boolean isNeedy = dossier.need() != Dossier.Need.NOTHING;
    if (isNeedy && note != null) {
      needy.put(key, note);
      changedNeeds.add(key);
    } else if (bytesBefore > 0 && needy.remove(key) != null) {
      changedNeeds.add(key);
    }
    count(dossier.operator(), (note == null ? 0 : heapBytesOf(key, note, isNeedy)) - bytesBefore);
  }

  /// An estimate for each operator that has dossiers. For any thread.
  public Map<String, Long> heapBytes() {
    return Collections.unmodifiableMap(heapBytes);
  }

  /// One that needs anything is listed again here, and again in its owner's [Agenda].
  private static long heapBytesOf(String key, byte[] note, boolean isNeedy) {
    return (isNeedy ? 3 : 1) * (150L + key.length() + note.length);
  }

  private void count(String operator, long bytes) {
    if (bytes != 0) {
      heapBytes.merge(operator, bytes, (had, more) -> had + more == 0 ? null : had + more);
    }
  }

  /// The notes that hold the dossiers of one operator, or of all.
  SortedMap<String, byte[]> of(@Nullable String operator) {
    return among(notes, operator);
  }

  /// Those of them that need anything.
  SortedMap<String, byte[]> needy(@Nullable String operator) {
    return among(needy, operator);
  }

  private static SortedMap<String, byte[]> among(
      NavigableMap<String, byte[]> notes, @Nullable String operator) {
    String from = operator == null ? PREFIX : keyOf(operator, "");
    int last = from.length() - 1;
    return notes.subMap(from, from.substring(0, last) + (char) (from.charAt(last) + 1));
  }

  /// No operator has a line feed in its name.
  static String keyOf(String operator, String device) {
    return PREFIX + operator + "\n" + device;
  }

  private static long hashOf(Dossier dossier) {
    return DeviceKey.tableHash(DeviceKey.of(dossier.operator(), dossier.device()), 0);
  }
}
