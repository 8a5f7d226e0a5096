package dev.waypost.server.source;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.Objects.requireNonNullElse;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.CountedRows;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.auth.SeenOperators;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.source.KafkaGaps.Losses;
import dev.waypost.server.source.KafkaGaps.Origin;
import dev.waypost.server.source.KafkaSource.Trouble;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/// `/v1/sources`: the Kafka topics that positions are read from. For the admin key only, since a
/// source makes nodes connect to an address and load a client's settings.
public record SourcesApi(Control control, KafkaSources readers) {
  private static final int DEFAULT_CONSUMERS = 3;
  static final int MAX_SOURCES = 256;

  record Wanted(
      @Nullable String bootstrapServers,
      @Nullable String topic,
      @Nullable MessageFormat format,
      @Nullable String group,
      @Nullable Integer consumers,
      @Nullable Map<String, String> properties,
      @Nullable Boolean ignoreOperator) {}

  /// @param properties only their names: the values may be passwords
  record Shown(
      String name,
      @Nullable String operator,
      String bootstrapServers,
      String topic,
      MessageFormat format,
      String group,
      int consumers,
      Set<String> properties,
      boolean ignoreOperator,
      @Nullable String failure,
      long lostRecords,
      long lostRecordsAtLeast,
      @Nullable String lastMalformed) {
    static Shown of(KafkaSource source, ControlView view, Map<String, String> failures) {
      Trouble trouble = view.get(Trouble.TABLE, source.name()).orElse(Trouble.NONE);
      Losses losses = Losses.of(source, view.get(Losses.TABLE, source.name()));
      String failure = failures.get(source.name());
      return new Shown(
          source.name(),
          source.operator(),
          source.bootstrapServers(),
          source.topic(),
          source.format(),
          source.group(),
          source.consumers(),
          new TreeSet<>(source.properties().keySet()),
          source.ignoresOperator(),
          failure != null ? failure : losses.last(),
          losses.records(),
          losses.records() - losses.doubtful(),
          trouble.malformed());
    }
  }

  public void addTo(Routes routes) {
    routes.add(PUT, "/v1/sources/:name", Scope.ADMIN, this::save);
    routes.add(GET, "/v1/sources", Scope.ADMIN, this::list);
    routes.add(DELETE, "/v1/sources/:name", Scope.ADMIN, this::remove);
  }

  private void save(Call call) {
    String name =
        require(
            call.pathParam("name"),
            "[\\w.-]{1,64}",
            "a source's name has up to 64 letters, digits, dots and dashes");
    Wanted wanted = call.body(Wanted.class);
    String operator = call.operatorOrAll();
    // The random part keeps two clusters that read one topic from each getting half of it.
    String newGroup =
        "waypost-" + name + "-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    Function<ControlView, KafkaSource> sourceIn =
        view ->
            source(
                name,
                operator,
                wanted,
                view.get(KafkaSource.TABLE, name).map(KafkaSource::group).orElse(newGroup));
    Control writer = new RequestControl(control, call);
    CountedRows.add(writer, "sources", view -> saving(view, sourceIn.apply(view)));
    writer.update(Losses.TABLE, name, known -> known.map(Losses::acknowledged));
    call.json(Shown.of(sourceIn.apply(control.view()), control.view(), Map.of()));
  }

  private static Change saving(ControlView view, KafkaSource source) {
    var existing = view.list(KafkaSource.TABLE);
    if (existing.size() >= MAX_SOURCES && !existing.containsKey(source.name())) {
      throw new Problem(409, "a cluster may have " + MAX_SOURCES + " sources at most");
    }
    return new Change().put(KafkaSource.TABLE, source.name(), source);
  }

  private static KafkaSource source(
      String name, @Nullable String operator, Wanted wanted, String defaultGroup) {
    Map<String, String> properties = requireNonNullElse(wanted.properties(), Map.of());
    if (properties.values().stream().anyMatch(Objects::isNull)) {
      throw Problem.badRequest("a property's value must be text");
    }
    var source =
        new KafkaSource(
            name,
            operator,
            require(
                wanted.bootstrapServers(),
                "[^,]+:\\d{1,5}(,[^,]+:\\d{1,5}){0,99}",
                "bootstrap_servers must be HOST:PORT,..."),
            require(wanted.topic(), "[\\w.-]{1,249}", "topic must be the name of a Kafka topic"),
            requireNonNullElse(wanted.format(), MessageFormat.POSITIONS),
            require(
                requireNonNullElse(wanted.group(), defaultGroup),
                "\\S{1,249}",
                "group must be the name of a consumer group"),
            requireNonNullElse(wanted.consumers(), DEFAULT_CONSUMERS),
            Map.copyOf(properties),
            Boolean.TRUE.equals(wanted.ignoreOperator()));
    if (source.ignoresOperator() && operator == null) {
      throw Problem.badRequest("ignore_operator needs an operator for the source");
    }
    if (source.consumers() < 1) {
      throw Problem.badRequest("consumers must be 1 or more");
    }
    try {
      Map<String, Object> settings = KafkaSettings.ofConsumer(source);
      // The reader heeds this one by itself.
      settings.computeIfPresent(
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
          (key, ours) -> properties.containsKey(key) ? properties.get(key) : ours);
      var _ = new ConsumerConfig(settings);
    } catch (KafkaException e) {
      throw Problem.badRequest(String.valueOf(e.getMessage()));
    }
    return source;
  }

  private void list(Call call) {
    ControlView view = control.refresh();
    Map<String, String> failures = readers.failures(view);
    List<Shown> shown =
        view.list(KafkaSource.TABLE).values().stream()
            .map(source -> Shown.of(source, view, failures))
            .toList();
    call.json(Map.of("sources", shown));
  }

  private void remove(Call call) {
    String name = call.pathParam("name");
    Optional<KafkaSource> source = control.refresh().get(KafkaSource.TABLE, name);
    Change removal = removal(name, new Change());
    source.map(KafkaSource::operator).ifPresent(owner -> SeenOperators.note(owner, removal));
    if (!new RequestControl(control, call)
        .commit(source.isPresent() ? removal : removal.onlyAsRepeat())) {
      throw Problem.notFound("there is no source '" + name + "'");
    }
  }

  public static void removeAllOf(String operator, ControlView view, Change change) {
    view.list(KafkaSource.TABLE).values().stream()
        .filter(source -> operator.equals(source.operator()))
        .forEach(source -> removal(source.name(), change));
  }

  private static Change removal(String name, Change change) {
    return change
        .delete(KafkaSource.TABLE, name)
        .delete(Trouble.TABLE, name)
        .delete(Origin.TABLE, name)
        .delete(Losses.TABLE, name);
  }

  private static String require(@Nullable String value, String pattern, String rule) {
    if (value == null || !value.matches(pattern)) {
      throw Problem.badRequest(rule);
    }
    return value;
  }
}
