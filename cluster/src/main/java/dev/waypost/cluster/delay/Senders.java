package dev.waypost.cluster.delay;

import static dev.waypost.cluster.delay.Holdup.PROMPT;
import static dev.waypost.engine.tick.Tick.EVERYONE;

import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Origin;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Who sends to a shard, for which operators, and how far behind each says that it is.
///
/// A sender that names itself in its batches' [Origin] keeps them in order and says how old they
/// are, so a batch that is logged proves that nothing older of that sender is missing. Of the
/// others we know only the operator. The roster of both is kept in the log, so that a new owner
/// knows whom to wait for.
///
/// A sender that mixes operators, a gateway, holds up those that it has carried to this shard and
/// no others. If they are too many for a clock each, they make up the [#CROWD].
///
/// Thread-safe. Times are by [System#nanoTime].
public final class Senders {
  /// The key of the roster among a shard's notes.
  public static final String NOTE = "senders";

  /// Stands for the operators of the wide gateways that are held up. It is no operator's name.
  static final String CROWD = "\0";

  /// In a roster, the id under which the operators of wide gateways are listed.
  private static final long CARRIED_BY_WIDE = -4;

  /// An operator's trackers may sleep for hours, and what is presumed of them is a wait too.
  private static final Duration ANONYMOUS_STAYS = Duration.ofDays(1);

  private static final Duration TIDY_INTERVAL = Duration.ofSeconds(10);

  /// Further senders count as anonymous.
  private static final int MAX_KNOWN = 65_536;

  /// More hold up everyone. Naming their operators in every entry would make the shard later still.
  private static final int MOST_LATE_GATEWAYS = Holdup.MOST_NAMED / 2;

  /// Half of what one command may hold.
  private static final int MAX_ROSTER_BYTES = 128 << 10;

  /// Anonymous senders are told apart by their operator alone, and the others by their id alone.
  private record Key(long id, String operator) {}

  /// One sender, to be told of each batch that leaves the queue.
  public final class Sender {
    private final long id;

    /// Those of a gateway. If there are none, it may carry any.
    private final BitSet carried = new BitSet(0);

    /// Whether it may have carried others too, for which the last owner's roster had no room.
    private boolean unlisted;

    /// [dev.waypost.engine.tick.Tick#EVERYONE] for a gateway.
    private String operator;

    private long heardNanos;
    private int queued;
    private int queuedLive;
    private boolean lastWasBacklog;

    /// All that it was given before this moment has been logged.
    private long loggedUpToNanos;

    /// Until then, more that is late is expected: a retry, or what was behind a late batch.
    private long expectedUntilNanos;

    /// When the first batch of backlog since a live one was closed, and how much later the last.
    private @Nullable Long backlogSinceNanos;

    private long backlogSpanNanos;

    private long inCrowdUntilNanos;
    private long newestSentNanos;

    private Sender(long id, String operator, long heardNanos) {
      this.id = id;
      this.operator = operator;
      this.heardNanos = heardNanos;
      expectedUntilNanos = heardNanos;
      loggedUpToNanos = heardNanos - Holdup.LONGEST.toNanos();
      inCrowdUntilNanos = heardNanos;
      newestSentNanos = loggedUpToNanos;
    }

    /// Notes the operators of a batch that mixes them.
    public void carries(byte[] rows) {
      synchronized (Senders.this) {
        if (operators.addTo(carried, rows)) {
          onCarriesMore();
        }
      }
    }

    /// The batch that has just been queued is backlog itself, and does not merely follow some.
    public void onBacklog(long closedNanos) {
      synchronized (Senders.this) {
        long sinceNanos = backlogSinceNanos == null ? closedNanos : backlogSinceNanos;
        backlogSinceNanos = sinceNanos;
        backlogSpanNanos = closedNanos - sinceNanos;
      }
    }

    /// A batch that the sender closed at `closedNanos` has been logged.
    public void onLogged(boolean backlog, long closedNanos, long nowNanos) {
      long ageNanos = Math.min(nowNanos - closedNanos, Holdup.LONGEST_ABSENCE.toNanos());
      synchronized (Senders.this) {
        leave(backlog, nowNanos + (ageNanos > PROMPT.toNanos() ? ageNanos : 0), nowNanos);
        loggedUpToNanos = closedNanos;
        // Of a sender that we cannot see, we count only the delay beyond that of a prompt save.
        long sentNanos = isNamed() ? closedNanos : nowNanos - PROMPT.toNanos();
        newestNanos = later(newestNanos, sentNanos);
        newestSentNanos = later(newestSentNanos, sentNanos);
        if (!isGateway()) {
          newestByOperator.mergeLong(
              operators.numberOf(operator), sentNanos, (LongBinaryOperator) Senders::later);
        }
      }
    }

    /// A batch has been dropped from the queue, and will be sent again.
    public void onDropped(boolean backlog, long nowNanos) {
      synchronized (Senders.this) {
        leave(backlog, nowNanos + Holdup.BRIEF.toNanos(), nowNanos);
      }
    }

    private void leave(boolean backlog, long expectedUntil, long nowNanos) {
      queued--;
      queuedLive -= backlog ? 0 : 1;
      heardNanos = nowNanos;
      expectedUntilNanos = expectedUntil;
    }

    private void carries(String other) {
      if (!isGateway() && !other.equals(operator)) {
        String only = operator;
        operator = EVERYONE;
        gateways.add(this);
        carries(only);
      }
      if (isGateway() && !other.equals(EVERYONE) && !carried.get(operators.numberOf(other))) {
        carried.set(operators.numberOf(other));
        onCarriesMore();
      }
    }

    private void onCarriesMore() {
      int before = mixed.cardinality();
      mixed.or(carried);
      if (!isWide() || mixed.cardinality() > before) {
        roster = null;
      }
    }

    private boolean isNamed() {
      return Origin.isNamed(id);
    }

    private boolean isGateway() {
      return operator.equals(EVERYONE);
    }

    private boolean mayCarryAny() {
      return unlisted || carried.isEmpty();
    }

    /// Gateways share half of the names that an entry has room for.
    private boolean isWide() {
      int names = Holdup.MOST_NAMED / 2;
      return mixed.cardinality() > names && carried.cardinality() > names / gateways.size();
    }

    private boolean isLateGateway(long nowNanos) {
      return nowNanos - loggedUpToNanos > PROMPT.toNanos() && isGateway() && isSeenLive(this);
    }

    /// Whether more of its backlog is queued or expected here, and is so long that no wait which
    /// began with its last live batch can be for the rows behind it.
    private boolean isDeepInBacklog(long nowNanos) {
      return !isIdle(nowNanos) && queuedLive == 0 && backlogSpanNanos > Holdup.GRACE.toNanos();
    }

    private boolean wasLate() {
      return heardNanos - loggedUpToNanos > PROMPT.toNanos();
    }

    private boolean isIdle(long nowNanos) {
      return queued == 0 && nowNanos - expectedUntilNanos >= 0;
    }
  }

  private final Map<Key, Sender> known = new LinkedHashMap<>();
  private final Set<Sender> gateways = new HashSet<>();

  /// The named ones that may have something on its way.
  private final Set<Sender> busy = new HashSet<>();

  private final OperatorNumbers operators = new OperatorNumbers();

  /// The operators that any gateway has carried.
  private final BitSet mixed = new BitSet();

  /// By operator's number: when the newest logged batch of its own senders was closed.
  private final Int2LongMap newestByOperator = new Int2LongOpenHashMap();

  private byte @Nullable [] roster;
  private long newestNanos;
  private long tidiedNanos;
  private final long takenOverNanos;

  /// Takes over the senders of a roster. None of them counts as heard lately.
  public Senders(byte @Nullable [] roster, long nowNanos) {
    newestNanos = nowNanos - Holdup.LONGEST.toNanos();
    tidiedNanos = nowNanos;
    takenOverNanos = nowNanos;
    List<Sender> wide = new ArrayList<>();
    boolean listsWide = false;
    for (ByteReader in = new ByteReader(roster == null ? new byte[0] : roster); in.hasMore(); ) {
      long id = in.i64();
      String operator = in.text();
      if (id == CARRIED_BY_WIDE) {
        mixed.set(operators.numberOf(operator));
        listsWide = true;
      } else {
        Sender sender = sender(id, operator, nowNanos - Holdup.GRACE.toNanos());
        if (operator.equals(EVERYONE) && id != Origin.ANONYMOUS) {
          wide.add(sender);
        }
      }
    }
    for (Sender gateway : wide) {
      gateway.unlisted = !listsWide;
      if (listsWide) {
        gateway.carried.or(mixed);
      }
    }
  }

  /// Notes a batch that is being queued, and returns its sender. If the batch mixes operators, the
  /// sender is then to be told what it [Sender#carries].
  public synchronized Sender onQueued(
      long id, String operator, boolean backlog, long closedNanos, long nowNanos) {
    boolean pooled = id == Origin.ANONYMOUS && operator.equals(EVERYONE);
    Sender sender = sender(pooled ? Origin.UNNAMED_GATEWAY : id, operator, nowNanos);
    if (sender.isIdle(nowNanos) && !(sender.wasLate() && busy.contains(sender))) {
      sender.loggedUpToNanos = closedNanos;
    }
    sender.heardNanos = nowNanos;
    sender.queued++;
    sender.queuedLive += backlog ? 0 : 1;
    sender.lastWasBacklog = backlog;
    if (!backlog) {
      sender.backlogSinceNanos = null;
      sender.backlogSpanNanos = 0;
    }
    if (sender.isNamed()) {
      busy.add(sender);
    }
    return sender;
  }

  /// What a successor needs to know. It is the same array until that changes.
  ///
  /// It has an id and an operator for each that a sender carries. A wide gateway has
  /// [dev.waypost.engine.tick.Tick#EVERYONE] in their place, and a successor takes it to carry all
  /// that are listed at the end, under [#CARRIED_BY_WIDE], or any if there is no room for those.
  ///
  /// Operators are left out before senders are. A successor waits out every outage for a sender
  /// that it does not know, and for one that it knows only until it hears from it.
  public synchronized byte[] roster() {
    if (roster == null) {
      ByteWriter out = new ByteWriter();
      boolean all = known.size() <= Holdup.MOST_NAMED;
      for (Sender sender : all ? known.values() : gateways) {
        boolean listed = !sender.mayCarryAny() && !sender.isWide();
        for (String name : listed ? operators.namesOf(sender.carried) : List.of(sender.operator)) {
          out.i64(sender.id).text(name);
        }
      }
      if (gateways.stream().anyMatch(Sender::isWide)
          && gateways.stream().noneMatch(gateway -> gateway.unlisted)) {
        addCarriedByWide(out);
      }
      if (out.size() > MAX_ROSTER_BYTES) {
        out.clear();
        all = false;
      }
      roster = (all ? out : out.i64(Origin.ANONYMOUS).text(EVERYONE)).toByteArray();
    }
    return roster;
  }

  /// Adds all or, if there is no room for that, none.
  private void addCarriedByWide(ByteWriter out) {
    int before = out.size();
    if (before + mixed.cardinality() * Long.BYTES <= MAX_ROSTER_BYTES) {
      operators.namesOf(mixed).forEach(name -> out.i64(CARRIED_BY_WIDE).text(name));
    }
    out.truncate(out.size() > MAX_ROSTER_BYTES ? before : out.size());
  }

  /// When the newest batch that has been logged for each operator, everyone or the [#CROWD] was
  /// closed. Waits begin from there, so another operator's prompt batches must not count.
  synchronized Map<String, Long> newestNanos(Set<String> names, long nowNanos) {
    BitSet named = new BitSet();
    names.stream()
        .filter(name -> !name.equals(EVERYONE) && !name.equals(CROWD))
        .forEach(name -> named.set(operators.numberOf(name)));
    Int2LongMap carried = named.isEmpty() ? Int2LongMaps.EMPTY_MAP : newestCarriedOf(named);
    long neverNanos = nowNanos - Holdup.LONGEST.toNanos();
    Map<String, Long> newest = new HashMap<>();
    for (String name : names) {
      if (name.equals(EVERYONE)) {
        newest.put(name, newestNanos);
      } else if (name.equals(CROWD)) {
        newest.put(name, newestOfAny(crowdAt(nowNanos), neverNanos));
      } else {
        int number = operators.numberOf(name);
        long nanos = later(neverNanos, newestByOperator.getOrDefault(number, neverNanos));
        newest.put(name, later(nanos, carried.getOrDefault(number, nanos)));
      }
    }
    return newest;
  }

  private long newestOfAny(BitSet some, long leastNanos) {
    long nanos = leastNanos;
    for (Sender gateway : gateways) {
      nanos = gateway.carried.intersects(some) ? later(nanos, gateway.newestSentNanos) : nanos;
    }
    for (Int2LongMap.Entry own : Int2LongMaps.fastIterable(newestByOperator)) {
      nanos = some.get(own.getIntKey()) ? later(nanos, own.getLongValue()) : nanos;
    }
    return nanos;
  }

  /// One pass over the gateways serves all these operators. A pass for each would keep a shard that
  /// is late from catching up.
  private Int2LongMap newestCarriedOf(BitSet some) {
    Int2LongMap newest = new Int2LongOpenHashMap();
    List<Sender> newestFirst = new ArrayList<>(gateways);
    newestFirst.sort(Comparator.comparingLong(gateway -> newestNanos - gateway.newestSentNanos));
    BitSet unmet = (BitSet) some.clone();
    for (Sender gateway : newestFirst) {
      if (gateway.carried.intersects(unmet)) {
        BitSet met = (BitSet) gateway.carried.clone();
        met.and(unmet);
        unmet.andNot(met);
        met.stream().forEach(number -> newest.put(number, gateway.newestSentNanos));
      }
    }
    return newest;
  }

  /// What holds up this shard's operators: those of the nodes' `reports` that concern them, and the
  /// senders that are behind. Each names an operator, everyone or the [#CROWD]. Those of
  /// [Kind#BEHIND] are of senders whose own batches show their age.
  ///
  /// @param outage whether some node may be unable to report, so that a late sender stays late
  synchronized List<Holdup> holdups(List<Holdup> reports, boolean outage, long nowNanos) {
    tidy(nowNanos);
    List<Holdup> found = new ArrayList<>();
    Map<Key, Long> oldestNanos = new HashMap<>();
    boolean behind = false;
    boolean knowsAll = reports.isEmpty() || gateways.stream().noneMatch(Sender::mayCarryAny);
    for (Holdup told : reports) {
      String operator = told.operator();
      if (told.kind() == Kind.LATE || told.kind() == Kind.BEHIND) {
        long id = told.sender() == Origin.UNNAMED_GATEWAY ? Origin.ANONYMOUS : told.sender();
        oldestNanos.merge(key(id, operator), told.delayNanos(), Math::max);
      }
      Holdup report = asFarAsUnheard(told, nowNanos);
      if (report == null) {
        continue;
      }
      if (report.kind() == Kind.BEHIND && known.size() <= Holdup.MOST_NAMED) {
        behind = true;
        continue;
      }
      if (operator.equals(EVERYONE)
          ? report.sender() == Origin.ANONYMOUS
          : !knowsAll || operators.contains(operator)) {
        found.add(report);
      }
      for (Sender gateway : gatewaysOf(report, nowNanos)) {
        Kind kind = report.kind() == Kind.LATE && isSeenLive(gateway) ? Kind.BEHIND : report.kind();
        holdUp(gateway, kind, report.delayNanos(), found, nowNanos);
      }
    }
    busy.removeIf(
        sender ->
            sender.isIdle(nowNanos)
                && !(outage && sender.wasLate())
                && !mayBeStuck(sender, oldestNanos, nowNanos));
    for (Sender sender : behind ? known.values() : List.<Sender>of()) {
      // What it has for this shard may be in its own queue, behind what it has for a slower one.
      if (sender.isNamed() && !isSeenLive(sender) && !sender.isDeepInBacklog(nowNanos)) {
        long ageNanos = oldestNanos.getOrDefault(key(sender.id, EVERYONE), 0L);
        if (!sender.isGateway()) {
          ageNanos =
              Math.max(
                  ageNanos, oldestNanos.getOrDefault(key(Origin.ANONYMOUS, sender.operator), 0L));
        }
        holdUp(
            sender,
            Kind.LATE,
            Math.min(ageNanos, nowNanos - sender.loggedUpToNanos),
            found,
            nowNanos);
      }
    }
    boolean manyLate =
        busy.stream().filter(sender -> sender.isLateGateway(nowNanos)).count() > MOST_LATE_GATEWAYS;
    for (Sender sender : busy) {
      long delayNanos = nowNanos - sender.loggedUpToNanos;
      if (manyLate && sender.isLateGateway(nowNanos)) {
        found.add(new Holdup(Kind.BEHIND, EVERYONE, delayNanos, nowNanos));
      } else if (isSeenLive(sender)) {
        holdUp(sender, Kind.BEHIND, delayNanos, found, nowNanos);
      } else if (delayNanos > Holdup.BACKLOG_PROMPT.toNanos()) {
        holdUp(sender, Kind.BACKLOG, 0, found, nowNanos);
      }
    }
    return found;
  }

  /// A named sender's trouble may be with another shard. Its batches here show how much of that is
  /// this shard's too, and whether it is a delay of live rows.
  private @Nullable Holdup asFarAsUnheard(Holdup report, long nowNanos) {
    Sender sender =
        Origin.isNamed(report.sender()) ? known.get(key(report.sender(), EVERYONE)) : null;
    if (sender == null) {
      return report;
    }
    return switch (report.kind()) {
      case LATE, BEHIND ->
          sender.isDeepInBacklog(nowNanos)
              ? new Holdup(Kind.BACKLOG, report.operator(), sender.id, 0, report.untilNanos())
              : report.longerBy(
                  Math.min(0, nowNanos - sender.loggedUpToNanos - report.delayNanos()));
      case REFUSED -> isSeenLive(sender) || isFresh(sender, nowNanos) ? null : report;
      default -> report;
    };
  }

  private static boolean isFresh(Sender sender, long nowNanos) {
    return nowNanos - sender.loggedUpToNanos <= PROMPT.toNanos();
  }

  /// The operators of the [#CROWD], or just everyone if we know of no others.
  synchronized List<String> crowd(long nowNanos) {
    BitSet members = crowdAt(nowNanos);
    return members.cardinality() == operators.size()
        ? List.of(EVERYONE)
        : operators.namesOf(members);
  }

  /// The operators of senders that an outage may be keeping from us.
  synchronized Set<String> unheard(long nowNanos) {
    if (known.isEmpty() || known.size() > Holdup.MOST_NAMED) {
      return Set.of(EVERYONE);
    }
    return carriedBy(sender -> isUnheard(sender, nowNanos), nowNanos);
  }

  /// The operators of the senders that state their rows' age.
  synchronized Set<String> carriedByNamed(long nowNanos) {
    return carriedBy(Sender::isNamed, nowNanos);
  }

  private Set<String> carriedBy(Predicate<Sender> some, long nowNanos) {
    List<Holdup> found = new ArrayList<>();
    for (Sender sender : known.values()) {
      if (some.test(sender)) {
        holdUp(sender, Kind.OUTAGE, 0, found, nowNanos);
      }
    }
    return found.stream().map(Holdup::operator).collect(Collectors.toSet());
  }

  private boolean isUnheard(Sender sender, long nowNanos) {
    return !isSeenLive(sender)
        && (!sender.isNamed() || nowNanos - sender.heardNanos > PROMPT.toNanos());
  }

  /// Whether its own batches show how late its live positions are. Those of backlog do not.
  private boolean isSeenLive(Sender sender) {
    return busy.contains(sender) && (!sender.lastWasBacklog || sender.queuedLive > 0);
  }

  private BitSet crowdAt(long nowNanos) {
    BitSet members = new BitSet();
    for (Sender gateway : gateways) {
      if (gateway.inCrowdUntilNanos - nowNanos > 0) {
        members.or(gateway.carried);
      }
    }
    return members;
  }

  private static long later(long oneNanos, long otherNanos) {
    return otherNanos - oneNanos > 0 ? otherNanos : oneNanos;
  }

  /// If a node cannot say which gateway waits, it may be any that this shard does not hear from.
  private Iterable<Sender> gatewaysOf(Holdup report, long nowNanos) {
    if (report.sender() == Origin.UNNAMED_GATEWAY
        && report.kind() != Kind.REFUSED
        && !report.kind().isOfLimit()) {
      return gateways.stream().filter(gateway -> isUnheard(gateway, nowNanos)).toList();
    }
    Sender sender =
        report.sender() == Origin.ANONYMOUS ? null : known.get(key(report.sender(), EVERYONE));
    if (sender == null && Origin.isPool(report.sender())) {
      // It stands for those that a roster had no room for.
      sender = known.get(key(Origin.ANONYMOUS, EVERYONE));
    }
    return sender == null ? List.of() : List.of(sender);
  }

  /// Whether a late sender's next batch may be lying behind others: some node has yet to save rows
  /// of it that are as old as its silence here. One that has gone, or has caught up, has none.
  private static boolean mayBeStuck(Sender sender, Map<Key, Long> oldestNanos, long nowNanos) {
    long oldest = 0;
    for (Key key :
        List.of(
            key(sender.id, EVERYONE),
            key(Origin.ANONYMOUS, sender.operator),
            key(Origin.ANONYMOUS, EVERYONE))) {
      oldest = Math.max(oldest, oldestNanos.getOrDefault(key, 0L));
    }
    return oldest > 0
        && sender.wasLate()
        && oldest + PROMPT.toNanos() > nowNanos - sender.heardNanos;
  }

  private void holdUp(Sender sender, Kind kind, long delayNanos, List<Holdup> to, long nowNanos) {
    if ((kind == Kind.LATE || kind == Kind.BEHIND)
        && delayNanos <= PROMPT.toNanos()
        && sender.isGateway()) {
      return;
    }
    if (sender.mayCarryAny()) {
      to.add(new Holdup(kind, sender.operator, delayNanos, nowNanos));
    } else if (sender.isWide()) {
      sender.inCrowdUntilNanos = nowNanos + Holdup.GRACE.toNanos();
      to.add(new Holdup(kind, CROWD, delayNanos, nowNanos));
    } else {
      for (String operator : operators.namesOf(sender.carried)) {
        to.add(new Holdup(kind, operator, delayNanos, nowNanos));
      }
    }
  }

  private static Key key(long id, String operator) {
    return new Key(id, id == Origin.ANONYMOUS ? operator : EVERYONE);
  }

  private Sender sender(long id, String operator, long nowNanos) {
    Sender sender = known.get(key(id, operator));
    if (sender == null) {
      if (known.size() >= MAX_KNOWN && Origin.isNamed(id)) {
        long unnamed = operator.equals(EVERYONE) ? Origin.UNNAMED_GATEWAY : Origin.ANONYMOUS;
        return sender(unnamed, operator, nowNanos);
      }
      sender = new Sender(id, Origin.isPool(id) ? EVERYONE : operator, nowNanos);
      known.put(key(id, operator), sender);
      if (sender.isGateway()) {
        gateways.add(sender);
      } else {
        operators.numberOf(operator);
      }
      roster = null;
    }
    sender.carries(operator);
    return sender;
  }

  private void tidy(long nowNanos) {
    if (nowNanos - tidiedNanos >= TIDY_INTERVAL.toNanos()) {
      tidiedNanos = nowNanos;
      for (Sender gateway : gateways) {
        // No wait that began under the last owner is still for its rows.
        if (gateway.unlisted && nowNanos - takenOverNanos > Holdup.LONGEST.toNanos()) {
          gateway.unlisted = false;
          roster = null;
        }
      }
      if (known.values().removeIf(sender -> hasGone(sender, nowNanos))) {
        gateways.removeIf(sender -> hasGone(sender, nowNanos));
        busy.removeIf(sender -> hasGone(sender, nowNanos));
        mixed.clear();
        gateways.forEach(gateway -> mixed.or(gateway.carried));
        roster = null;
      }
    }
  }

  private static boolean hasGone(Sender sender, long nowNanos) {
    Duration stays = sender.isNamed() ? Holdup.LONGEST : ANONYMOUS_STAYS;
    return sender.queued == 0 && nowNanos - sender.heardNanos > stays.toNanos();
  }
}
