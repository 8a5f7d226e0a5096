package dev.waypost.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.CountedRows;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.group.GroupMemory;
import dev.waypost.cluster.limit.Limit;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.membership.DiskRoom;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.model.Provision;
import dev.waypost.server.problem.Problem;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// One request's change to a group's members. It is one commit, unless the group's ids take more
/// than a commit holds. Then its pages change in turns.
final class GroupEdit {
  private static final int MOST_GROUPS = 1_000;
  private static final int COMMIT_BYTES = 1 << 20;

  /// But for a patch, those added are all the members, and the group may be new.
  enum Kind {
    CREATE,
    REPLACE,
    PATCH
  }

  private final String operator;
  private final String name;
  private final Kind kind;
  private final Map<Integer, List<String>> addedByPage;
  private final Set<String> removed;

  GroupEdit(String operator, String name, Kind kind, Set<String> added, Set<String> removed) {
    this.operator = operator;
    this.name = name;
    this.kind = kind;
    this.removed = removed;
    addedByPage = added.stream().collect(groupingBy(id -> Memberships.pageOf(operator, id)));
  }

  /// See [CountedRows].
  static String setOf(String operator) {
    return "groups of " + operator;
  }

  void commit(Control control, OperatorLimits limits, GroupMemory memory, DiskRoom disks) {
    var groups = new DeviceGroups(control.refresh(), operator);
    if (!Level.rules(groups.view()).has(Provision.HOURS_GROUPS_AND_SHARED_SITES)) {
      throw new Problem(409, "groups can be made once every node has been upgraded");
    }
    long moreBytes = bytesOfJoining(groups);
    if (moreBytes > 0) {
      memory.requireRoom(operator, moreBytes);
      disks.take(moreBytes);
    }
    int first = 0;
    long bytes = 0;
    for (int page = 0; page < Memberships.PAGES; page++) {
      bytes += after(groups, page).stream().mapToLong(id -> id.getBytes(UTF_8).length + 3).sum();
      if (bytes >= COMMIT_BYTES || page == Memberships.PAGES - 1) {
        int from = first;
        int to = page + 1;
        CountedRows.add(
            control,
            setOf(operator),
            view -> changeOf(new DeviceGroups(view, operator), from, to, limits));
        first = to;
        bytes = 0;
      }
    }
  }

  private long bytesOfJoining(DeviceGroups groups) {
    long bytes = 0;
    for (Map.Entry<Integer, List<String>> added : addedByPage.entrySet()) {
      List<String> members = groups.page(name, added.getKey());
      String pageKey = Memberships.pageKey(operator, name, added.getKey());
      for (String id : added.getValue()) {
        bytes +=
            Collections.binarySearch(members, id) < 0 ? Memberships.bytesOfSpell(pageKey, id) : 0;
      }
    }
    return bytes;
  }

  private Change changeOf(DeviceGroups groups, int fromPage, int toPage, OperatorLimits limits) {
    if (kind == Kind.PATCH) {
      groups.require(name);
    } else if (kind == Kind.CREATE && fromPage == 0 && groups.has(name)) {
      throw new Problem(412, "there is a group '%s' already".formatted(name));
    } else if (!groups.has(name) && groups.names().size() >= MOST_GROUPS) {
      throw new Problem(409, "an operator may have " + MOST_GROUPS + " groups at most");
    }
    int size = IntStream.range(0, Memberships.PAGES).map(page -> after(groups, page).size()).sum();
    if (size > groups.size(name)) {
      limits.require(operator, Limit.GROUP_DEVICES, size);
      limits.require(
          operator, Limit.GROUPED_DEVICES, groups.sizeOfAll() - groups.size(name) + size);
    }
    var change = new Change();
    if (!groups.has(name)) {
      change.put(DeviceGroups.HEADS, groups.headKey(name), new DeviceGroups.Head(operator, name));
    }
    for (int page = fromPage; page < toPage; page++) {
      groups.setPage(name, page, after(groups, page), change);
    }
    return change;
  }

  private List<String> after(DeviceGroups groups, int page) {
    List<String> kept = kind == Kind.PATCH ? groups.page(name, page) : List.of();
    return Stream.concat(kept.stream(), addedByPage.getOrDefault(page, List.of()).stream())
        .filter(id -> !removed.contains(id))
        .distinct()
        .sorted()
        .toList();
  }
}
