package dev.waypost.cluster.archive;

import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.doubt.Doubts;
import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.cluster.upkeep.SureTime;
import dev.waypost.model.MalformedException;
import dev.waypost.store.ArchiveReads;
import dev.waypost.store.SegmentId;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A node's part in keeping history in a bucket. Each owner sends its own shards' segments, and the
/// member with the least id deletes objects for all.
public final class BucketArchive implements AutoCloseable {
  /// The places that may hold objects of this cluster, by URL.
  static final Table<Boolean> PLACES = new Table<>("archive-places", Boolean.class);

  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration BETWEEN_SWEEPS = Duration.ofHours(1);

  private final Shards shards;
  private final Control control;
  private final String self;
  private final String clusterId;
  private final Marks marks;
  private final Archiver archiver;
  private final NeededObjects needed;
  private final Orphans orphans;
  private final GivenUpArchive givenUp;
  private final Map<String, Sweeper> sweepers = new ConcurrentHashMap<>();
  private final List<Chore> chores;

  /// @param sameSerials whether a copy of this node's disk may have its serial number
  public BucketArchive(
      String clusterId,
      Path stateFolder,
      Shards shards,
      RaftHost raft,
      Exports exports,
      Peers peers,
      Control control,
      SureTime sureTime,
      boolean sameSerials)
      throws IOException {
    this.shards = shards;
    this.control = control;
    this.clusterId = clusterId;
    self = peers.self().id().text();
    String serials = sameSerials ? "" : Volume.serialsUnder(stateFolder, Volume.LINUX_DEVICES);
    var origin =
        new Origin(
            stateFolder,
            Volume.identify(stateFolder, serials, Volume.LINUX_BOOT_ID),
            peers.self(),
            control.view(),
            node -> peers.call(node, Origin.IS_ORIGINAL, "", PAUSE));
    peers.register(Origin.IS_ORIGINAL, _ -> origin.isOriginal());
    marks = new Marks(self, control, this::members, origin, shards.buckets()::at, System::nanoTime);
    archiver = new Archiver(clusterId, shards, control, marks, System::currentTimeMillis);
    orphans = new Orphans(shards, control, sureTime);
    var scrubber =
        new Scrubber(this::ownedObjects, shards.archiveReads()::verify, System::nanoTime);
    needed = new NeededObjects(shards, raft, exports, peers, control, marks);
    givenUp = new GivenUpArchive(stateFolder, shards.buckets()::at, System::nanoTime);
    chores =
        List.of(
            new Chore("archive history", PAUSE, archiver::round),
            new Chore("mark the archive", Marks.PAUSE, () -> marks.round(places())),
            new Chore("check the archive", Scrubber.PAUSE, scrubber::round),
            new Chore("sweep the archive", PAUSE, this::sweep),
            new Chore("empty the archive of a given-up cluster", PAUSE, () -> emptyGivenUp(raft)));
  }

  /// Each cluster has a folder of its own, so that none deletes another's objects.
  public static String placeOf(String url, String clusterId) {
    return new BucketStore(url) + "/" + clusterId;
  }

  public Doubts.Source strangeMarks() {
    return new StrangeMarks(this::placesWithStrangers, shards.buckets()::at);
  }

  private Set<String> placesWithStrangers() {
    var places = new TreeSet<>(marks.doubtedPlaces().toList());
    if (isSweeping()) {
      places().stream().filter(place -> sweeperOf(place).seesStranger()).forEach(places::add);
    }
    return places;
  }

  public BucketArchive measuredIn(MeterRegistry registry) {
    Gauge.builder("waypost.archive.lag.seconds", archiver::lagSeconds)
        .description("How long the oldest segment on this node has been due for the archive")
        .register(registry);
    Gauge.builder("waypost.archive.size", this::sizeBytes)
        .baseUnit("bytes")
        .description("Archived segments of the shards that this node owns")
        .register(registry);
    FunctionCounter.builder(
            "waypost.archive.damaged.reads", shards.archiveReads(), ArchiveReads::damages)
        .description("Reads that met a damaged or missing object")
        .register(registry);
    return this;
  }

  /// @throws MalformedException unless this node can write, read, list and delete there
  public void requireUsable(String url) {
    ObjectStore store = shards.buckets().at(placeOf(url, clusterId));
    String name = "trial-" + UUID.randomUUID();
    try {
      store.write(name, out -> out.write(1));
      var _ = store.read(name, 0, 1);
      var _ = store.list("");
      store.delete(name);
    } catch (IOException e) {
      throw new MalformedException("the archive cannot be used: " + e.getMessage());
    }
  }

  /// Whether an object may still appear that was made from what no replica here lists any more.
  public boolean isSendingStale() {
    return archiver.isSendingStale();
  }

  /// Why these erasures, which no replica holds anything of, are not done yet. It does not block.
  public Optional<String> sweepFor(List<String> erasures) {
    if (!isSweeping()) {
      return givenUp.awaited();
    }
    // Asking is what starts a sweep, so every place is asked.
    List<String> reasons =
        places().stream().flatMap(place -> sweeperOf(place).awaitedBy(erasures).stream()).toList();
    return reasons.stream().findFirst().or(givenUp::awaited);
  }

  /// Leaves this cluster's places to the state that follows it, as a [GivenUpArchive].
  ///
  /// @param restoredTo where a restore has sent objects, which no owner may have noted yet
  public void giveUp(@Nullable String restoredTo, Path nextState) throws IOException {
    Stream<String> restored =
        Optional.ofNullable(restoredTo).map(url -> placeOf(url, clusterId)).stream();
    GivenUpArchive.keep(
        Stream.concat(places().stream(), restored)
            .filter(place -> place.endsWith("/" + clusterId))
            .distinct()
            .toList(),
        nextState);
  }

  private void emptyGivenUp(RaftHost raft) throws IOException {
    if (givenUp.awaited().isPresent()) {
      givenUp.round(
          new DroppedRows(raft).neededObjects().stream().map(id -> id.object().place()).toList());
    }
  }

  private Sweeper sweeperOf(String place) {
    return sweepers.computeIfAbsent(
        place,
        _ ->
            new Sweeper(
                shards.buckets().at(place),
                needed::on,
                orphans::among,
                needed::marks,
                System::nanoTime));
  }

  private void sweep() throws IOException {
    if (!isSweeping() || places().isEmpty()) {
      return;
    }
    RetentionPolicy policy = RetentionPolicy.in(control.view());
    String inUse = policy.archive() == null ? "" : placeOf(policy.archive(), clusterId);
    Duration interval =
        policy.keepLocal().compareTo(BETWEEN_SWEEPS) < 0 ? policy.keepLocal() : BETWEEN_SWEEPS;
    Chore.each(
        places(),
        place -> {
          if (sweeperOf(place).round(interval, () -> !place.equals(inUse) && !listsAnyIn(place))
              && !place.equals(inUse)) {
            control.delete(PLACES, place);
            sweepers.remove(place);
          }
        });
  }

  private boolean listsAnyIn(String place) {
    return shards.local().stream()
        .flatMap(shard -> shard.history().neededObjects().stream())
        .anyMatch(id -> id.object().place().equals(place));
  }

  private Set<String> places() {
    return control.view().list(PLACES).keySet();
  }

  private List<String> members() {
    return control.view().members().stream().map(member -> member.id().text()).sorted().toList();
  }

  private boolean isSweeping() {
    return members().indexOf(self) == 0;
  }

  private List<SegmentId> ownedObjects() {
    return shards.local().stream()
        .filter(Shard::isOwner)
        .flatMap(shard -> shard.history().segments().stream())
        .filter(SegmentId::isArchived)
        .toList();
  }

  private long sizeBytes() {
    return shards.local().stream()
        .filter(Shard::isOwner)
        .flatMapToLong(
            shard ->
                shard.history().segments().stream()
                    .filter(SegmentId::isArchived)
                    .mapToLong(
                        id -> id.object().sizeBytes() * shard.slots().size() / id.slots().size()))
        .sum();
  }

  @Override
  public void close() {
    chores.forEach(Chore::close);
  }
}
