package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PATCH;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.group.GroupMemory;
import dev.waypost.cluster.limit.Limit;
import dev.waypost.cluster.limit.LimitVerdict;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.usage.UsageWatch;
import dev.waypost.model.Ids;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// An operator's limits, and how much of each it has used.
public record LimitsApi(Shares shares, UsageWatch usage, GroupMemory groups, KnownNames names) {
  private static final String PATH = "/v1/operators/:name/limits";

  record Shown(long limit, @Nullable Long used, boolean set) {}

  record Limits(String operator, Map<String, Shown> limits, @Nullable String refused) {}

  public void addTo(Routes routes) {
    routes.add(GET, PATH, Scope.READ, this::show);
    routes.add(PATCH, PATH, Scope.ADMIN, this::change);
  }

  private void show(Call call) {
    String operator = operator(call);
    names.requireOperator(operator);
    ControlView view = shares.limits().control().refresh();
    Map<Limit, Long> used = new HashMap<>(usage.of(operator));
    used.put(Limit.GROUPED_DEVICES, new DeviceGroups(view, operator).sizeOfAll());
    used.put(Limit.GROUP_BYTES, groups.used(operator));
    Map<String, Shown> shown = new LinkedHashMap<>();
    for (Limit limit : Limit.values()) {
      boolean set = shares.limits().set(operator).containsKey(limit.key());
      shown.put(limit.key(), new Shown(shares.limits().of(operator, limit), used.get(limit), set));
    }
    LimitVerdict verdict = shares.verdicts().on(operator);
    call.json(
        new Limits(operator, shown, verdict.equals(LimitVerdict.GO_ON) ? null : verdict.reason()));
  }

  private void change(Call call) {
    Map<String, @Nullable Long> changes = new HashMap<>();
    for (var field : call.body(ObjectNode.class).properties()) {
      var value = field.getValue();
      if (!value.isNull() && !(value.isIntegralNumber() && value.canConvertToLong())) {
        throw Problem.badRequest(
            "'" + field.getKey() + "' must be a whole number, or null for the default");
      }
      changes.put(field.getKey(), value.isNull() ? null : value.longValue());
    }
    new OperatorLimits(new RequestControl(shares.limits().control(), call))
        .change(operator(call), changes);
  }

  private static String operator(Call call) {
    Ids.encode("operator", call.pathParam("name"));
    return call.caller().actingFor(call.pathParam("name"));
  }
}
