package dev.waypost.engine.state;

import dev.waypost.engine.tick.Allowance;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/// One [Allowance] for all the slices of a shard, whose [Meter]s may run on different threads.
///
/// Each slice begins a tick with an equal share of an operator's credit. When all have stopped,
/// what is left is dealt to those that ran out, until it is spent or they are done. So a single
/// device can have it all, and nothing depends on which slice ran first. While slices run they only
/// read this.
public final class SharedMeter {
  /// A slice overdraws any share by up to a group of rows, or by one position with a price. Shares
  /// are large enough for that not to matter, and so a small credit goes to few slices.
  private static final int LEAST_SHARE = 128;

  private static final int PRICES_IN_SHARE = 4;

  /// Of an operator that is behind in some slice, is in debt, or has a price.
  private static final class Account {
    long credit;
    boolean hasQueue;
    boolean hasWork;
  }

  private final SortedMap<String, Account> accounts = new TreeMap<>();
  private List<Meter> meters = List.of();
  private Allowance allowance = Allowance.UNMETERED;
  private boolean isInTick;
  private volatile Set<String> behind = Set.of();
  private long debt;

  /// For between two ticks.
  public void setSlices(List<Meter> slices) {
    meters = slices;
  }

  /// Starts a tick, before any slice does.
  public void begin(Allowance given) {
    gather();
    allowance = given;
    isInTick = true;
    accounts.forEach(
        (name, account) -> account.credit += Math.max(1, given.workFor(name) / accounts.size()));
    given.prices().keySet().forEach(this::accountOf);
  }

  private Account accountOf(String operator) {
    return accounts.computeIfAbsent(
        operator,
        _ -> {
          var account = new Account();
          account.credit = isInTick ? Math.max(1, allowance.workFor(operator)) : 0;
          return account;
        });
  }

  /// The operators whose rows go through their queues in this tick, in every slice.
  Set<String> queueing() {
    return accounts.keySet();
  }

  int slices() {
    return meters.size();
  }

  /// Whether some slice had rows of the operator queued when the tick began.
  boolean stopsClockOf(Operator operator) {
    Account account = accounts.isEmpty() ? null : accounts.get(operator.name);
    return account != null && account.hasQueue;
  }

  /// What each slice begins the tick with.
  long firstShare(Operator operator) {
    if (!isInTick) {
      return Allowance.UNMETERED.work();
    }
    Account account = accounts.isEmpty() ? null : accounts.get(operator.name);
    if (account == null) {
      return Math.max(1, allowance.workFor(operator.name) / meters.size());
    }
    long share = Math.max(0, account.credit) / meters.size();
    return meters.size() == 1 || share >= leastShare(operator.name) ? share : 0;
  }

  private long leastShare(String operator) {
    return Math.max(LEAST_SHARE, (long) PRICES_IN_SHARE * allowance.priceFor(operator));
  }

  /// Takes back what the slices have not spent, and deals it to those that have run out.
  ///
  /// @param turn differs from tick to tick, and says which slice comes first
  /// @return the slices that can go on
  public BitSet dealAgain(long turn) {
    var dealt = new BitSet(0);
    for (Meter meter : meters) {
      meter.queueing().forEach(operator -> accountOf(operator.name));
    }
    accounts.forEach((name, account) -> dealAgain(name, account, turn, dealt));
    return dealt;
  }

  private void dealAgain(String name, Account account, long turn, BitSet dealt) {
    record Claim(int slice, Arrears arrears) {}
    List<Claim> claims = new ArrayList<>();
    for (int i = 0; i < meters.size(); i++) {
      int slice = (int) ((turn + i) % meters.size());
      Arrears arrears = meters.get(slice).opened(name);
      if (arrears != null) {
        account.credit -= arrears.granted - arrears.credit;
        arrears.granted = arrears.credit;
        if (arrears.credit <= 0 && arrears.hasWork()) {
          claims.add(new Claim(slice, arrears));
        }
      }
    }
    if (account.credit > 0 && !claims.isEmpty()) {
      int served = Math.clamp(account.credit / leastShare(name), 1, claims.size());
      for (Claim claim : claims.subList(0, served)) {
        claim.arrears.grant(account.credit / served);
        dealt.set(claim.slice);
      }
    }
  }

  /// Ends a tick, once [#dealAgain] has nothing to deal. Debts are then kept here alone.
  public void end() {
    isInTick = false;
    meters.forEach(Meter::rest);
    gather();
  }

  /// For when all work has been done between two ticks, whatever it cost.
  public void forgive() {
    accounts.clear();
    end();
  }

  /// Takes note of the work that the slices have put off. For between two ticks.
  public void gather() {
    for (Account account : accounts.values()) {
      account.credit = Math.min(0, account.credit);
      account.hasQueue = false;
      account.hasWork = false;
    }
    for (Meter meter : meters) {
      for (Operator operator : meter.queueing()) {
        if (operator.arrears.hasWork()) {
          Account account = accountOf(operator.name);
          account.hasQueue |= operator.arrears.hasQueue();
          account.hasWork = true;
        }
      }
    }
    accounts.values().removeIf(account -> account.credit == 0 && !account.hasWork);
    publish();
  }

  private void publish() {
    if (!accounts.isEmpty() || !behind.isEmpty()) {
      behind = Set.copyOf(accounts.keySet());
      debt =
          accounts.entrySet().stream()
              .mapToLong(
                  each ->
                      allowance.workToRepay(each.getKey(), each.getValue().credit, accounts.size()))
              .min()
              .orElse(0);
    }
  }

  boolean canAnyGoOn() {
    return !behind.isEmpty() && debt == 0;
  }

  /// See `ShardEngine.debt`.
  public long debt() {
    return debt;
  }

  /// The operators that had work left, or a debt, at the end of the last tick. For any thread.
  public Set<String> behind() {
    return behind;
  }

  /// Takes over the debts of a meter that has been a whole shard's.
  public void takeOver(Meter whole) {
    whole.queueing().forEach(each -> accountOf(each.name).credit = each.arrears.credit);
    whole.rest();
  }

  /// Parts each debt as the slots are parted, and returns the meter of those that go. Both must
  /// then [#gather].
  public SharedMeter giveUp(int slots, int allSlots) {
    var other = new SharedMeter();
    accounts.forEach(
        (name, account) -> {
          long part = account.credit * slots / allSlots;
          other.accountOf(name).credit = part;
          account.credit -= part;
        });
    return other;
  }

  public void writeTo(ByteWriter out) {
    out.varint(accounts.size());
    accounts.forEach((name, account) -> out.text(name).varint(-account.credit));
  }

  public static SharedMeter readFrom(ByteReader in) {
    var meter = new SharedMeter();
    for (int left = in.count(); left > 0; left--) {
      meter.accountOf(in.text()).credit = -in.varint();
    }
    meter.publish();
    return meter;
  }
}
