package dev.waypost.fleet.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/// What was tested of each promise, and what broke it. Thread-safe.
public final class PromiseFindings {
  private static final int EXAMPLES = 10;
  private static final long PROMISED_P99_MILLIS = 5_000;

  private static final class Account {
    long tested;
    long broken;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Promise, Account> accounts = new EnumMap<>(Promise.class);
  private long exemptDevices;

  synchronized void tested(Promise promise, long cases) {
    account(promise).tested += cases;
  }

  /// Records a breach, in words that let someone find it in the evidence.
  public synchronized void broken(Promise promise, String what) {
    Account account = account(promise);
    if (account.broken++ < EXAMPLES) {
      account.examples.add(what);
    }
  }

  /// A device whose alerts differ between two runs, but of which something was presumed.
  synchronized void exempt() {
    exemptDevices++;
  }

  /// Tests the times from deciding position to alert of a healthy cluster.
  public void testTimeliness(Histogram latencyMillis) {
    tested(Promise.TIMELY, latencyMillis.getTotalCount());
    long p99 = latencyMillis.getValueAtPercentile(99);
    if (p99 > PROMISED_P99_MILLIS) {
      broken(Promise.TIMELY, "p99 is " + p99 + " ms");
    }
  }

  public synchronized Set<Promise> brokenPromises() {
    return accounts.keySet().stream()
        .filter(promise -> account(promise).broken > 0)
        .collect(Collectors.toSet());
  }

  public synchronized long cases(Promise promise) {
    return account(promise).tested;
  }

  public boolean held() {
    return brokenPromises().isEmpty();
  }

  /// A line for each promise, with examples under a broken one. Untested is not held.
  public synchronized String report() {
    StringBuilder text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      Account account = account(promise);
      if (account.broken > 0) {
        text.append(
            String.format(
                Locale.ROOT,
                "BROKEN    %s: %,d of %,d cases%n",
                promise,
                account.broken,
                account.tested));
        account.examples.forEach(
            example -> text.append("            ").append(example).append('\n'));
      } else if (account.tested > 0) {
        text.append(
            String.format(Locale.ROOT, "held      %s: %,d cases%n", promise, account.tested));
      } else {
        text.append("untested  ").append(promise).append('\n');
      }
    }
    if (exemptDevices > 0) {
      text.append(
          String.format(
              Locale.ROOT,
              "          %,d devices differ after a presumed alert, which promise 6 allows%n",
              exemptDevices));
    }
    return text.toString().stripTrailing();
  }

  private Account account(Promise promise) {
    return accounts.computeIfAbsent(promise, _ -> new Account());
  }
}
