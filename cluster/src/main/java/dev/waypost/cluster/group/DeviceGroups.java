package dev.waypost.cluster.group;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.model.Erasure;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One operator's groups of devices, as the control tables have them. A group's members lie in
/// pages by their slots, so that adding one rewrites little, and concerns one shard.
public record DeviceGroups(ControlView view, String operator) {
  /// That a group exists, be it empty.
  public record Head(String operator, String name) {}

  /// @param devices in order, and never none
  public record Page(String operator, String group, List<String> devices) {}

  public static final Table<Head> HEADS = new Table<>("device-groups", Head.class);

  /// By [Memberships#pageKey].
  public static final Table<Page> PAGES = new Table<>("device-group-pages", Page.class);

  public String headKey(String name) {
    return operator + "\n" + name;
  }

  /// A request has named a group that its operator does not have.
  public static final class UnknownException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownException(String message) {
      super(message);
    }
  }

  public void require(String name) {
    if (!has(name)) {
      throw new UnknownException("operator '%s' has no group '%s'".formatted(operator, name));
    }
  }

  public boolean has(String name) {
    return view.get(HEADS, headKey(name)).isPresent();
  }

  public List<String> names() {
    return view.ofOperator(HEADS, operator).stream().map(Head::name).toList();
  }

  /// In no useful order.
  public Stream<String> members(String name) {
    return pages(name).flatMap(List::stream);
  }

  public int size(String name) {
    return pages(name).mapToInt(List::size).sum();
  }

  /// A device counts once for each of its groups.
  public long sizeOfAll() {
    return view.ofOperator(PAGES, operator).stream().mapToLong(page -> page.devices.size()).sum();
  }

  public boolean isInAny(Collection<String> names, String device) {
    int page = Memberships.pageOf(operator, device);
    return names.stream().anyMatch(name -> Collections.binarySearch(page(name, page), device) >= 0);
  }

  private Stream<List<String>> pages(String name) {
    return IntStream.range(0, Memberships.PAGES).mapToObj(page -> page(name, page));
  }

  public List<String> page(String name, int page) {
    return view.get(PAGES, Memberships.pageKey(operator, name, page))
        .map(Page::devices)
        .orElse(List.of());
  }

  /// Has a change give a page these devices, which are in order.
  public void setPage(String name, int page, List<String> devices, Change change) {
    String key = Memberships.pageKey(operator, name, page);
    if (!devices.equals(page(name, page))) {
      change.ifUnchanged(view, PAGES, key);
      var _ =
          devices.isEmpty()
              ? change.delete(PAGES, key)
              : change.put(PAGES, key, new Page(operator, name, devices));
    }
  }

  public void delete(String name, Change change) {
    change.delete(HEADS, headKey(name));
    for (int page = 0; page < Memberships.PAGES; page++) {
      setPage(name, page, List.of(), change);
    }
  }

  /// Has a change take a device out of its groups, or with null delete them. It does as many as one
  /// change holds, so repeat it until it adds nothing.
  public void eraseSome(@Nullable String device, Change change) {
    for (String name : names()) {
      if (change.isLarge()) {
        return;
      }
      if (device == null) {
        delete(name, change);
      } else if (isInAny(List.of(name), device)) {
        int page = Memberships.pageOf(operator, device);
        setPage(
            name,
            page,
            page(name, page).stream().filter(id -> !id.equals(device)).toList(),
            change);
      }
    }
  }

  /// Takes the devices that are to be erased as a whole out of their groups. Call it before the
  /// order is in force: from then on they may have joined others, so it does nothing.
  public static void takeOut(Erasure order, Control control) {
    while (order.isWhole()) {
      ControlView view = control.view();
      var change = new Change();
      if (view.get(ErasureOrders.ALL, order.id()).isEmpty()
          || ErasureOrders.isAfterBackup(view, order)) {
        new DeviceGroups(view, order.operator()).eraseSome(order.device(), change);
      }
      if (change.isEmpty()) {
        return;
      }
      var _ = control.commit(ErasureOrders.ifUnchanged(view, order, change));
    }
  }
}
