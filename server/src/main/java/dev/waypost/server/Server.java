package dev.waypost.server;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.catalog.EditRescue;
import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.PauseWatch;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.group.GroupKeeper;
import dev.waypost.cluster.group.GroupMemory;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.cluster.limit.Limit;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.cluster.membership.DiskRoom;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.rescue.LostErasures;
import dev.waypost.cluster.upkeep.Upkeep;
import dev.waypost.formats.zone.GeoJson;
import dev.waypost.model.HeapPlan;
import dev.waypost.server.api.ActivityApi;
import dev.waypost.server.api.AlertsApi;
import dev.waypost.server.api.BackupAgeApi;
import dev.waypost.server.api.CatalogAccess;
import dev.waypost.server.api.ClusterApi;
import dev.waypost.server.api.Console;
import dev.waypost.server.api.DevicesApi;
import dev.waypost.server.api.EditsApi;
import dev.waypost.server.api.ExitCauses;
import dev.waypost.server.api.GroupsApi;
import dev.waypost.server.api.HealthApi;
import dev.waypost.server.api.HistoryUpload;
import dev.waypost.server.api.KeysApi;
import dev.waypost.server.api.KnownNames;
import dev.waypost.server.api.LimitsApi;
import dev.waypost.server.api.OperatorsApi;
import dev.waypost.server.api.PageCursors;
import dev.waypost.server.api.PositionsApi;
import dev.waypost.server.api.RecomputationsApi;
import dev.waypost.server.api.StayQueries;
import dev.waypost.server.api.StorageApi;
import dev.waypost.server.api.UploadApi;
import dev.waypost.server.api.VisitChangesApi;
import dev.waypost.server.api.VisitShower;
import dev.waypost.server.api.VisitsApi;
import dev.waypost.server.api.ZoneEditsApi;
import dev.waypost.server.api.ZoneUploads;
import dev.waypost.server.api.ZonesApi;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.binary.BinaryService;
import dev.waypost.server.binary.Spacing;
import dev.waypost.server.erasure.ErasuresApi;
import dev.waypost.server.erasure.OperatorRemoval;
import dev.waypost.server.erasure.OperatorRows;
import dev.waypost.server.http.Budget;
import dev.waypost.server.http.Parsers;
import dev.waypost.server.http.Routes;
import dev.waypost.server.ingest.ClusterShards;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.ingest.LoopWatch;
import dev.waypost.server.ingest.SignInWatch;
import dev.waypost.server.ingest.SlowEdits;
import dev.waypost.server.ingest.Turns;
import dev.waypost.server.malformed.MalformedApi;
import dev.waypost.server.malformed.MalformedCopies;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.mqtt.MqttService;
import dev.waypost.server.sink.CatalogDetails;
import dev.waypost.server.sink.Sinks;
import dev.waypost.server.sink.SinksApi;
import dev.waypost.server.sink.ZoneHours;
import dev.waypost.server.source.KafkaSources;
import dev.waypost.server.source.SourcesApi;
import dev.waypost.server.tracker.TrackerApi;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.vertx.core.Vertx;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/// A node's face to its clients: it assembles every interface, and listens.
public final class Server implements AutoCloseable {
  private static final long MIN_CREDIT_BYTES = 32 << 20;

  private static final Duration BODY_PATIENCE = Duration.ofMinutes(1);

  private final Porch porch;
  private final ZoneUploads zoneUploads;
  private final Parsers parsers = new Parsers();
  private final Credit credit =
      new Credit(
          Math.max(MIN_CREDIT_BYTES, HeapPlan.HERE.bytes(HeapPlan.Part.CREDIT)), System::nanoTime);
  private final LoopWatch loops = new LoopWatch(System::nanoTime);
  private final Spacing spacing = new Spacing();
  private final Chore ticking;
  private final PauseWatch pauses;
  private final Ingest ingest;
  private final Routes routes;
  private final List<Listeners.Port> ports;
  private final KafkaSources sources;
  private final MalformedCopies malformedCopies;
  private final Sinks sinks;
  private final Upkeep upkeep;
  private final Chore rescuing;
  private final List<Chore> grouping;
  private final OperatorRemoval operatorRemoval;

  private Server(Node node, ServerOptions options, Porch porch) {
    this.porch = porch;
    Vertx vertx = porch.vertx();
    MeterRegistry registry = node.registry();
    Address listen = node.config().listen();
    var budget = new Budget(node.shares().memory());
    pauses = new PauseWatch(node.control(), System::nanoTime);
    var keys = new Keys(node.control(), pauses, node.config().secret());
    var signIns = new SignInWatch(keys, System::nanoTime);
    var shards =
        new ClusterShards(
            node.shards(),
            node.control(),
            node.catalog()::checkedMillis,
            ClusterShards.timer(registry));
    var edits = new CatalogAccess(node.catalog(), node.shards(), node.control(), node.diskRoom());
    var details = new CatalogDetails(node);
    var names = new KnownNames(edits, node.queries(), OperatorRows::hasAny);
    var cursors = new PageCursors(node.control());
    var hours = ZoneHours.in(node);
    var shower = new VisitShower(ExitCauses.of(node.catalog()), hours);
    var alerts =
        new AlertsApi(node.feed(), node.shares().readers(), details, hours, names, node.control());
    var groups = new GroupKeeper(node.shards(), node.control());
    var groupMemory = new GroupMemory(node.shards(), node.shares());
    node.usage().track(Limit.GROUP_BYTES, groupMemory::estimates);
    grouping =
        List.of(
            new Chore("follow groups of devices", Duration.ofSeconds(1), groups::followAll),
            new Chore("weigh groups of devices", Duration.ofSeconds(3), groupMemory::measure),
            new Chore("tidy groups of devices", Duration.ofMinutes(1), groups::tidy));
    ingest = new Ingest(shards, budget, credit);
    ticking =
        new Chore(
            "grant credit",
            Credit.TICK,
            () -> {
              List<Holdup> held = credit.tick();
              node.shards()
                  .report(
                      Stream.of(
                              held,
                              ingest.aftermath().tick(held, node.shards().outages()),
                              loops.tick(),
                              signIns.tick(),
                              node.holdups(),
                              spacing.tick(System.nanoTime()))
                          .flatMap(List::stream)
                          .toList());
            });
    var malformed = new MalformedList(node.catalog()::likelyMillis);
    BiPredicate<String, String> hasDevice =
        (operator, id) -> node.queries().device(operator, id).isPresent();
    malformed.comparePaddedIds(hasDevice, Thread::startVirtualThread);
    malformedCopies =
        new MalformedCopies(malformed, node.control(), node.peers(), node.stateFolder());
    var mqtt = new MqttService(signIns, ingest, credit, budget, parsers, malformed, registry);
    ports =
        List.of(
            new Listeners.Port(
                listen.binaryPort(),
                new BinaryService(signIns, shards, alerts, budget, credit, spacing)::serve),
            new Listeners.Port(listen.mqttPort(), (socket, _) -> mqtt.serve(socket)));
    sources =
        new KafkaSources(
            node.control(),
            node.peers(),
            ingest,
            node.shards()::hearsOfOutage,
            malformed,
            registry);
    sinks = new Sinks(node, options.sinkNetworks(), details, hours);
    upkeep =
        new Upkeep(
            node.shards(),
            node.control(),
            node.sureTime(),
            node.peers().self().id(),
            sinks::undelivered,
            registry);
    var rescue =
        new EditRescue(node.catalog(), new NotRestored(node.stateFolder()), GeoJson::writeLines);
    operatorRemoval = new OperatorRemoval(node, keys);
    var lostErasures = new LostErasures(node.stateFolder());
    rescuing =
        new Chore(
            "restore lost erasures and zone edits",
            Duration.ofSeconds(1),
            () -> {
              lostErasures.repeat(node.control(), keys::isLive);
              rescue.runOnce();
            });
    routes =
        new Routes(vertx, signIns, budget, new Turns(ingest), parsers, BODY_PATIENCE, registry);

    routes.checkOperatorsWith(names::requireOperator);
    new UploadApi(ingest, malformed, hasDevice, new HistoryUpload(node.imports())::save)
        .addTo(routes);
    alerts.addTo(routes);
    new ZonesApi(edits, node.shares().readers(), node.stateFolder()).addTo(routes);
    zoneUploads = new ZoneUploads(node.catalog(), node.shares(), node.usage());
    new ZoneEditsApi(edits, zoneUploads, node.control(), new SlowEdits(credit)).addTo(routes);
    new EditsApi(edits, node.queries(), names).addTo(routes);
    new DevicesApi(node.queries(), node.shares().readers(), cursors, node.control()).addTo(routes);
    var recomputations =
        new RecomputationsApi(node.recomputations(), node.control(), edits, names, shower);
    recomputations.addTo(routes);
    Readers readers = node.shares().readers();
    new PositionsApi(node.queries(), edits, readers, node.stateFolder(), cursors).addTo(routes);
    new VisitsApi(
            new StayQueries(node.queries(), edits, names),
            shower,
            readers,
            node.stateFolder(),
            details,
            recomputations,
            cursors)
        .addTo(routes);
    new VisitChangesApi(node.feed(), node.control(), readers, details, shower).addTo(routes);
    new GroupsApi(node.control(), groups, groupMemory, node.shares().limits(), node.diskRoom())
        .addTo(routes);
    new TrackerApi(ingest, node.catalog()::agreedMillis, node.stateFolder(), malformed, registry)
        .addTo(routes);
    new MalformedApi(malformedCopies, new DoubtedErasures(node.control())).addTo(routes);
    new SourcesApi(node.control(), sources).addTo(routes);
    new SinksApi(node.control(), node.feed(), sinks, options.sinkNetworks(), node.diskRoom())
        .addTo(routes);
    new StorageApi(node).addTo(routes);
    new BackupAgeApi(node.control(), System::currentTimeMillis, registry).addTo(routes);
    new ErasuresApi(node, operatorRemoval, names).addTo(routes);
    node.erasures()
        .attach(
            groups::forget,
            order -> sinks.readAgain(order.operator(), order.device()),
            List.of(malformedCopies::erase));
    new ClusterApi(node.admin()).addTo(routes);
    new ActivityApi(node, shards.saving()).addTo(routes);
    new OperatorsApi(edits, keys, node.queries(), node.control(), names).addTo(routes);
    new LimitsApi(node.shares(), node.usage(), groupMemory, names).addTo(routes);
    new KeysApi(keys, () -> node.diskRoom().takeFromReserve(DiskRoom.LEAST_BYTES)).addTo(routes);
    new HealthApi(node, keys, sinks::metrics).addTo(routes);
    new Console(options.tileUrl(), options.tileAttribution()).addTo(routes.router());

    Gauge.builder("waypost.requests.held.bytes", budget, Budget::heldBytes)
        .description("Memory that open requests hold")
        .register(registry);
    Gauge.builder("waypost.credit.held.bytes", credit, Credit::heldBytes)
        .description("Positions that this node has let in and not yet answered")
        .register(registry);
    Gauge.builder("waypost.credit.waiting", credit, Credit::heldBack)
        .description("Connections that are not being read for lack of credit, and late shards")
        .register(registry);
    new ProcessorMetrics().bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
  }

  /// Returns once the node's client ports are open. Closing the server closes the porch.
  public static Server start(Node node, ServerOptions options, Porch porch)
      throws IOException, InterruptedException {
    var server = new Server(node, options, porch);
    try {
      node.erasures()
          .awaitRestored(server.operatorRemoval::isAheadOfCatalog, server.operatorRemoval::remove);
      porch.serve(server.routes, server.ports);
    } catch (IOException | InterruptedException e) {
      server.close();
      throw e;
    }
    ((VertxInternal) porch.vertx()).nettyEventLoopGroup().forEach(server.loops::watch);
    return server;
  }

  @Override
  public void close() {
    rescuing.stop();
    grouping.forEach(Chore::stop);
    upkeep.close();
    sinks.close();
    sources.close();
    loops.stop();
    porch.close();
    malformedCopies.close();
    ingest.close();
    ticking.close();
    pauses.close();
    parsers.close();
    zoneUploads.close();
  }
}
