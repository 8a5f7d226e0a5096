package dev.waypost.server.api;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.waypost.catalog.SavedZones;
import dev.waypost.catalog.StagedZones;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.limit.LimitException;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.MemoryBudget.Use;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.cluster.usage.UsageWatch;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Causes;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Turns the bodies of requests into staged zones, within the node's memory and each operator's
/// quotas. Checking a shape can take seconds, so that is done on threads that nothing else needs,
/// and an operator has only some of them at a time.
public final class ZoneUploads implements AutoCloseable {
  /// A request of GeoJSON stays well below this. Rows of CSV can be shorter than their zones.
  private static final int MAX_STAGED_BYTES = 48 << 20;

  /// What a reader needs at most, and for each byte of a small body.
  private static final int READER_BYTES = 24 << 20;

  private static final int READER_BYTES_PER_BYTE = 100;

  /// A Feature this short is read sooner than another thread is woken.
  private static final int SHORT_BYTES = 512;

  private static final int MAX_WARNINGS = 1_000;
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final ForkJoinPool readers = new ForkJoinPool(Math.max(4, CORES));
  private final LoadingCache<String, Semaphore> turns =
      Caffeine.newBuilder()
          .weakValues()
          .build(
              payer ->
                  new Semaphore(
                      payer.equals(MemoryBudget.NO_OPERATOR) ? CORES : Math.max(1, CORES / 2),
                      true));
  private final Catalog catalog;
  private final MemoryBudget memory;
  private final Verdicts verdicts;
  final ZoneQuotas quotas;

  public ZoneUploads(Catalog catalog, Shares shares, UsageWatch usage) {
    this.catalog = catalog;
    memory = shares.memory();
    quotas = new ZoneQuotas(() -> catalog.store().saved(), shares.limits());
    verdicts = shares.verdicts();
    ZoneQuotas.ALL.forEach(quota -> usage.track(quota.limit(), () -> used(quota.used())));
  }

  private Map<String, Long> used(ToLongBiFunction<SavedZones, String> measure) {
    SavedZones saved = catalog.store().saved();
    return saved.operators().stream()
        .map(OperatorSettings::name)
        .collect(Collectors.toMap(name -> name, name -> measure.applyAsLong(saved, name)));
  }

  /// The zones of one request. Closing it gives back their memory.
  final class Upload implements AutoCloseable {
    final StagedZones zones = catalog.stage();
    final List<String> warnings = new ArrayList<>();

    /// How many of the zones are no other's `pending`, and the first of them.
    int features;

    @Nullable Zone first;

    private final String payer;
    private final boolean counted;
    private final Map<String, Long> deviceNames = new HashMap<>();
    private long heldBytes;
    private long warned;

    private Upload(String payer, boolean counted) {
      this.counted = counted;
      this.payer = payer;
    }

    private void read(byte[] body, ZoneOptions options) {
      if (body.length == 0) {
        throw Problem.badRequest("the body is empty");
      }
      boolean zipped = body[0] == 'P';
      long readerBytes =
          zipped
              ? READER_BYTES
              : Math.min(READER_BYTES, (long) READER_BYTES_PER_BYTE * body.length);
      hold(readerBytes);
      var named =
          new NamedZones(() -> catalog.current().saved(), taker -> reread(body, options, taker));
      try (ZoneReader reader =
          ZoneReader.open(new ByteArrayInputStream(body), options, this::warn)) {
        for (var batch = reader.nextEntries(); !batch.isEmpty(); batch = reader.nextEntries()) {
          add(batch, named);
          holdBeside(named, readerBytes + zones.bytes());
        }
        stage(named.rest());
      } catch (IOException e) {
        throw unreadable(e);
      }
      hold(zones.bytes());
      if (warned > MAX_WARNINGS) {
        warnings.add("and " + (warned - MAX_WARNINGS) + " more warnings");
      }
    }

    private static void reread(byte[] body, ZoneOptions options, Consumer<ZoneReader.Entry> taker) {
      try (ZoneReader reader = ZoneReader.open(new ByteArrayInputStream(body), options, _ -> {})) {
        for (var batch = reader.nextEntries(); !batch.isEmpty(); batch = reader.nextEntries()) {
          batch.forEach(taker);
        }
      } catch (IOException e) {
        throw unreadable(e);
      }
    }

    private static Problem unreadable(IOException e) {
      return Problem.badRequest("the body cannot be read: " + e.getMessage());
    }

    private void add(List<ZoneReader.Entry> batch, NamedZones named) {
      first = first != null ? first : batch.getFirst().zone();
      features += (int) batch.stream().filter(entry -> !entry.pending()).count();
      for (ZoneReader.Entry entry : batch) {
        if (StagedZones.losesProperties(entry.zone())) {
          warn("zone '" + entry.zone().id() + "': a delete with no date keeps no long properties");
        }
      }
      stage(batch.stream().filter(e -> !named.holds(e)).map(ZoneReader.Entry::zone).toList());
    }

    private void stage(List<Zone> batch) {
      zones.addAll(batch);
      if (zones.bytes() > MAX_STAGED_BYTES) {
        throw new Problem(
            413,
            "the zones of one request may take 48 MiB when stored, and the first %d take more; send them in parts, as 'waypost zones import' does"
                .formatted(zones.count()));
      }
      if (counted) {
        quotas.requireRoom(zones);
        ZoneQuotas.requireMemory(verdicts, batch, zones, deviceNames);
      }
    }

    private void warn(String warning) {
      if (++warned <= MAX_WARNINGS) {
        warnings.add(warning);
      }
    }

    /// Trying again would not help a request that takes this much by itself.
    private void holdBeside(NamedZones named, long bytes) {
      try {
        hold(bytes + named.bytes());
      } catch (LimitException e) {
        if (named.bytes() <= MAX_STAGED_BYTES) {
          throw e;
        }
        throw new Problem(
            413,
            "too many zones of this request share names with stored ones; send them in parts, as 'waypost zones import' does");
      }
    }

    private void hold(long bytes) {
      memory.reserve(payer, Use.REQUESTS, bytes - heldBytes);
      heldBytes = bytes;
    }

    @Override
    public void close() {
      memory.release(payer, Use.REQUESTS, heldBytes);
      heldBytes = 0;
    }
  }

  /// Reads the request's body. Blocks.
  ///
  /// @param counted whether its zones must fit their operators' quotas
  Upload read(Call call, ZoneOptions options, boolean counted) {
    String payer = Objects.requireNonNullElse(call.operatorOrAll(), MemoryBudget.NO_OPERATOR);
    SavedZones saved = catalog.store().saved();
    ZoneOptions spelled =
        options.withSpelling(
            (operator, id) ->
                id == null ? saved.operator(operator).isPresent() : saved.has(operator, id));
    Semaphore turn = turns.get(payer);
    turn.acquireUninterruptibly();
    Upload upload = new Upload(payer, counted);
    try {
      return call.parse(
              () -> {
                upload.read(call.body(), spelled);
                return upload;
              },
              isShortFeature(call) ? Runnable::run : readers)
          .join();
    } catch (RuntimeException e) {
      upload.close();
      throw Causes.unwrap(e) instanceof LimitException over ? over : e;
    } finally {
      turn.release();
    }
  }

  private static boolean isShortFeature(Call call) {
    return call.unpacksWithin(SHORT_BYTES) && call.body().length > 0 && call.body()[0] == '{';
  }

  @Override
  public void close() {
    readers.shutdownNow();
  }
}
