package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Erasure;
import dev.waypost.store.Correction;
import dev.waypost.store.Erased;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/// Drops what one entry has decided about periods that were erased before, so that it reaches no
/// reader, sink or disk. The positions on either side of a period can make a stay or a silence that
/// spans it.
final class ErasedDecisions {
  private final Erased erased;
  private final long stamp;
  private final AlertWriter alerts;
  private final Set<String> approached = new TreeSet<>();

  /// By episode, the erasure that each stay has run into.
  private final Map<String, String> ended = new TreeMap<>();

  private boolean coversAny;

  ErasedDecisions(Erased erased, long stamp, AlertWriter alerts) {
    this.erased = erased;
    this.alerts = alerts;
    this.stamp = stamp;
    for (AlertCursor group = alerts.cursor(); group.next(); ) {
      for (Erased.Logged erasure : erased.of(group.array(), group.offset())) {
        if (group.isAttachment()) {
          look(erasure, Correction.at(group));
        } else {
          look(erasure, group.items());
        }
      }
    }
  }

  /// The ids of the erasures before whose periods a stay has begun.
  Set<String> approached() {
    return approached;
  }

  /// Notes stays that have reached an erasure's period, and so lose all their alerts.
  void end(String id, List<String> episodes) {
    episodes.forEach(episode -> ended.put(episode, id));
    coversAny = true;
  }

  /// Returns, by erasure, the episodes of the ended stays whose enters were logged before.
  Map<String, List<String>> takeOut() {
    if (!coversAny) {
      return Map.of();
    }
    var kept = new AlertWriter();
    Set<String> neverLogged = new HashSet<>();
    for (AlertCursor group = alerts.cursor(); group.next(); ) {
      List<Erased.Logged> own = erased.of(group.array(), group.offset());
      if (!own.isEmpty() && !group.isAttachment()) {
        copyRest(own, group.items(), kept, neverLogged);
      } else if (own.isEmpty() || !covers(own, Correction.at(group))) {
        kept.append(
            Arrays.copyOfRange(group.array(), group.offset(), group.offset() + group.length()),
            group.isAttachment() ? 0 : group.count());
      }
    }
    alerts.clear();
    alerts.append(kept.toByteArray(), kept.alerts());
    ended.keySet().removeAll(neverLogged);
    return ended.keySet().stream()
        .collect(Collectors.groupingBy(episode -> requireNonNull(ended.get(episode))));
  }

  private void look(Erased.Logged erasure, Correction version) {
    if (covers(List.of(erasure), version)) {
      coversAny = true;
      if (version.kind() == Correction.Kind.STANDS && version.visit().version() == 1) {
        end(erasure.order().id(), List.of(version.visit().episode()));
      }
    }
  }

  private void look(Erased.Logged erasure, AlertItems item) {
    Erasure order = erasure.order();
    while (item.next()) {
      if (item.type() == Alert.Type.ENTER
          && item.timeMillis() < order.endMillis()
          && order.device() != null) {
        approached.add(order.id());
      }
      if (covers(erasure, item)) {
        coversAny = true;
        if (item.type() == Alert.Type.EXIT) {
          end(order.id(), List.of(item.toAlert().episode()));
        }
      }
    }
  }

  private void copyRest(
      List<Erased.Logged> own, AlertItems item, AlertWriter kept, Set<String> lostEnters) {
    item.beginCopy(kept);
    while (item.next()) {
      String episode = item.toAlert().episode();
      if (!ended.containsKey(episode) && own.stream().noneMatch(each -> covers(each, item))) {
        item.copyTo(kept, item.flags());
      } else if (item.type() == Alert.Type.ENTER) {
        lostEnters.add(episode);
      }
    }
    kept.endGroup();
  }

  private boolean covers(Erased.Logged erasure, AlertItems item) {
    return erasure.coversAt(item.sinceMillis(), item.timeMillis(), stamp);
  }

  private boolean covers(List<Erased.Logged> own, Correction version) {
    return version.kind() != Correction.Kind.ERASED
        && own.stream()
            .anyMatch(each -> each.coversAt(version.firstMillis(), version.lastMillis(), stamp));
  }
}
