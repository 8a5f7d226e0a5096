package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PATCH;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.Objects.requireNonNullElse;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.CountedRows;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.group.GroupKeeper;
import dev.waypost.cluster.group.GroupMemory;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.membership.DiskRoom;
import dev.waypost.model.Ids;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.auth.SeenOperators;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.sink.Sinks;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// `/v1/groups`: an operator's groups of devices.
public record GroupsApi(
    Control control,
    GroupKeeper keeper,
    GroupMemory memory,
    OperatorLimits limits,
    DiskRoom disks) {
  record Whole(@Nullable List<@Nullable String> devices) {}

  record Patch(@Nullable List<@Nullable String> add, @Nullable List<@Nullable String> remove) {}

  record Shown(String operator, String name, int size, @Nullable List<String> devices) {}

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/groups", Scope.READ, this::list);
    routes.add(GET, "/v1/groups/:name", Scope.READ, this::show);
    routes.add(PUT, "/v1/groups/:name", Scope.MANAGE, this::replace);
    routes.add(PATCH, "/v1/groups/:name", Scope.MANAGE, this::patch);
    routes.add(DELETE, "/v1/groups/:name", Scope.MANAGE, this::delete);
  }

  private void list(Call call) {
    var groups = NamedGroups.today(control, call.operator());
    call.json(Map.of("groups", groups.names().stream().map(name -> brief(groups, name)).toList()));
  }

  private void show(Call call) {
    String name = nameIn(call);
    var groups = NamedGroups.today(control, call.operator());
    groups.require(name);
    List<String> devices = groups.members(name).sorted().toList();
    call.json(new Shown(call.operator(), name, devices.size(), devices));
  }

  private void replace(Call call) {
    List<@Nullable String> devices = call.largeBody(Whole.class).devices();
    if (devices == null) {
      throw Problem.badRequest("devices must be a list of ids, which may be empty");
    }
    boolean mustBeNew = "*".equals(call.request().getHeader("If-None-Match"));
    var kind = mustBeNew ? GroupEdit.Kind.CREATE : GroupEdit.Kind.REPLACE;
    save(
        call,
        new GroupEdit(call.operator(), nameIn(call), kind, ids("devices", devices), Set.of()));
  }

  private void patch(Call call) {
    Patch patch = call.largeBody(Patch.class);
    Set<String> added = ids("add", requireNonNullElse(patch.add(), List.of()));
    Set<String> removed = ids("remove", requireNonNullElse(patch.remove(), List.of()));
    if (!Collections.disjoint(added, removed)) {
      throw Problem.badRequest("no device may be in both add and remove");
    }
    save(call, new GroupEdit(call.operator(), nameIn(call), GroupEdit.Kind.PATCH, added, removed));
  }

  private void save(Call call, GroupEdit edit) {
    edit.commit(new RequestControl(control, call), limits, memory, disks);
    call.json(status(), brief(new DeviceGroups(control.view(), call.operator()), nameIn(call)));
  }

  private void delete(Call call) {
    String name = nameIn(call);
    CountedRows.add(
        new RequestControl(control, call),
        GroupEdit.setOf(call.operator()),
        view -> {
          var groups = new DeviceGroups(view, call.operator());
          groups.require(name);
          var change = new Change();
          Sinks.requireNoneUses(groups, name, change);
          groups.delete(name, change);
          SeenOperators.note(call.operator(), change);
          return change;
        });
    call.json(status(), new Shown(call.operator(), name, 0, null));
  }

  /// A change that some shard has yet to log is a 202, as a zone edit is.
  private int status() {
    return keeper.awaitInForce() ? 200 : 202;
  }

  private static Shown brief(DeviceGroups groups, String name) {
    return new Shown(groups.operator(), name, groups.size(name), null);
  }

  private static String nameIn(Call call) {
    Ids.encode("a group's name", call.pathParam("name"));
    return call.pathParam("name");
  }

  private static Set<String> ids(String field, List<@Nullable String> given) {
    Set<String> ids = new HashSet<>();
    for (String each : given) {
      String id = requireNonNullElse(each, "");
      Ids.encode("an id in " + field, id);
      ids.add(id);
    }
    return ids;
  }
}
