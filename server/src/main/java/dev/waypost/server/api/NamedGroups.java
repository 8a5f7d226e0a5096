package dev.waypost.server.api;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/// The groups that a request names, with today's members.
///
/// @param names none for all devices
record NamedGroups(DeviceGroups groups, List<String> names) {
  private static final int MOST_NAMES = 100;

  static NamedGroups in(Call call, Control control) {
    List<String> names = Params.ids(call, "group");
    return checked(
        names.isEmpty()
            ? new DeviceGroups(control.view(), call.operator())
            : today(control, call.operator()),
        names);
  }

  /// A group's changes are not spread, so only the control group is sure of its members.
  static DeviceGroups today(Control control, String operator) {
    var groups = new DeviceGroups(control.refresh(), operator);
    new DoubtedErasures(control).requireReadable(operator);
    return groups;
  }

  /// Refuses an unknown name. Only then does it ask the control group.
  static void requireKnown(Control control, String operator, Collection<String> names) {
    var known = new DeviceGroups(control.view(), operator);
    var _ =
        checked(
            names.stream().allMatch(known::has)
                ? known
                : new DeviceGroups(control.refresh(), operator),
            List.copyOf(names));
  }

  private static NamedGroups checked(DeviceGroups groups, List<String> names) {
    if (names.size() > MOST_NAMES) {
      throw Problem.badRequest("a request may name " + MOST_NAMES + " groups at most");
    }
    names.forEach(groups::require);
    return new NamedGroups(groups, names);
  }

  boolean admit(String device) {
    return names.isEmpty() || groups.isInAny(names, device);
  }

  /// In order.
  Stream<String> members() {
    return names.stream().flatMap(groups::members).distinct().sorted();
  }
}
