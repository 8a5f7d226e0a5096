package dev.waypost.cluster.rescue;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.ErasureOrders.Stage;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The erasures that a lone node took before it gave way to its first cluster. That cluster repeats
/// those of devices which it would have taken itself, and the rest are [DoubtedErasures]. An
/// operator's may have meant another of that name, so it is left to an administrator.
public final class LostErasures {
  private static final String FILE = "lost-erasures";

  private record Ordered(Erasure order, String keyId) {}

  /// @param knownRemovals the ids of the operators' erasures that the lone node knew of
  private record Lot(List<Ordered> orders, List<String> knownRemovals) {}

  private final Path file;

  public LostErasures(Path stateFolder) {
    file = stateFolder.resolve(FILE);
  }

  void keep(ControlView lone) throws IOException {
    List<Ordered> orders = new ArrayList<>();
    lone.list(ErasureOrders.KEY_IDS)
        .forEach(
            (id, key) ->
                orders.add(new Ordered(lone.get(ErasureOrders.ALL, id).orElseThrow(), key)));
    if (!orders.isEmpty()) {
      CheckedFile.write(file, new Lot(orders, removalsIn(lone).map(Erasure::id).toList()));
    }
  }

  boolean isAny() {
    return Files.exists(file);
  }

  /// Each step may be repeated. For one thread.
  ///
  /// @param isLive whether this cluster accepts the key with an id
  public void repeat(Control control, Predicate<String> isLive) throws IOException {
    new DoubtedErasures(control).dropRepeated();
    if (!isAny()) {
      return;
    }
    Lot lot = CheckedFile.read(file, Lot.class).orElseThrow();
    ControlView view = control.refresh();
    for (Ordered lost : lot.orders) {
      Erasure order = lost.order;
      if (view.get(ErasureOrders.ALL, order.id()).isPresent()) {
        continue;
      }
      if (order.device() != null
          && isLive.test(lost.keyId)
          && !mayHaveNewOwner(order.operator(), lot, view)) {
        DeviceGroups.takeOut(order, control);
        control.commit(
            new Change()
                .ifUnchanged(view, ErasureOrders.ALL, order.id())
                .put(ErasureOrders.ALL, order.id(), order)
                .put(ErasureOrders.OPEN, order.id(), Stage.ERASING));
      } else {
        control.put(DoubtedErasures.TABLE, order.id(), order);
      }
    }
    Files.delete(file);
  }

  /// The name of an erased operator can be given to another, whom the order did not mean.
  private static boolean mayHaveNewOwner(String operator, Lot lot, ControlView view) {
    return removalsIn(view)
        .anyMatch(
            each -> each.operator().equals(operator) && !lot.knownRemovals.contains(each.id()));
  }

  private static Stream<Erasure> removalsIn(ControlView view) {
    return view.list(ErasureOrders.ALL).values().stream().filter(each -> each.device() == null);
  }
}
