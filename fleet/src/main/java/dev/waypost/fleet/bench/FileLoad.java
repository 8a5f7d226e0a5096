package dev.waypost.fleet.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.fleet.sim.FleetFiles;
import dev.waypost.fleet.sim.Gateway;
import dev.waypost.fleet.sim.Load;
import dev.waypost.fleet.world.Dice;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A folder's `zones.ndjson` and `positions.csv` as a load, for comparing with other systems on the
/// same input. Rows go in file order at an even rate.
///
/// A file lasts only seconds, so it is played in laps. Each lap gives its devices new names, and so
/// does exactly the work of a fresh pass over the file, the alerts of first positions included.
public final class FileLoad implements Load {
  private static final int ZONES_PER_BATCH = 10_000;
  private static final char LAP_MARK = '~';

  /// The rows of one gateway, and the number of each in the file.
  private record Share(PositionWriter rows, IntArrayList numbers) {}

  private final Path folder;
  private final double positionsPerSecond;
  private final long durationMillis;
  private final String deviceSuffix;
  private final List<Share> shares;
  private final Long2IntOpenHashMap numberByPosition = new Long2IntOpenHashMap();
  private final LongOpenHashSet keyHashes = new LongOpenHashSet();
  private int rows;

  /// Reads the positions into memory. A `durationMillis` of 0 means one lap.
  public FileLoad(
      Path folder,
      int gateways,
      double positionsPerSecond,
      long durationMillis,
      String deviceSuffix)
      throws IOException {
    this.folder = folder;
    this.positionsPerSecond = positionsPerSecond;
    this.deviceSuffix = deviceSuffix;
    shares =
        Stream.generate(() -> new Share(new PositionWriter(), new IntArrayList()))
            .limit(gateways)
            .toList();
    numberByPosition.defaultReturnValue(-1);
    Path file = folder.resolve(FleetFiles.POSITIONS);
    try (var reader =
        PositionReader.open(
            Files.newInputStream(file),
            PositionOptions.DEFAULT,
            bad -> {
              throw new IllegalArgumentException(
                  file + ", line " + bad.line() + ": " + bad.cause());
            })) {
      for (PositionWriter chunk = new PositionWriter();
          reader.fill(chunk, 1 << 16);
          chunk.clear()) {
        deal(chunk.cursor());
      }
    }
    if (rows == 0) {
      throw new IllegalArgumentException(file + " holds no positions");
    }
    this.durationMillis = durationMillis;
  }

  @Override
  @SuppressWarnings("StreamResourceLeak") // The caller closes the stream.
  public Stream<byte[]> zones() throws IOException {
    return Files.lines(folder.resolve(FleetFiles.ZONES))
        .gather(Gatherers.windowFixed(ZONES_PER_BATCH))
        .map(lines -> (String.join("\n", lines) + "\n").getBytes(UTF_8));
  }

  @Override
  public boolean zonesInAnyOrder() {
    return false;
  }

  @Override
  public List<Edit> edits(@Nullable Long startMillis) {
    return List.of();
  }

  @Override
  public OptionalLong redrawMillis() {
    return OptionalLong.empty();
  }

  @Override
  public List<Gateway> gateways() {
    return shares.stream().<Gateway>map(Laps::new).toList();
  }

  @Override
  public @Nullable Departure departure(String operator, String device, long seq, long waitMillis) {
    int mark = device.lastIndexOf(deviceSuffix + LAP_MARK);
    if (mark < 1) {
      return null;
    }
    long hash = DeviceKey.hash(DeviceKey.of(operator, device.substring(0, mark)), 0);
    int number = numberByPosition.get(Dice.derive(hash, seq));
    int lap =
        Integer.parseInt(
            device, mark + deviceSuffix.length() + 1, device.length(), Character.MAX_RADIX);
    return number < 0
        ? null
        : new Departure(Math.floorMod(hash, shares.size()), dueMillis(lap, number), false);
  }

  @Override
  public boolean isBuffering(String operator, String device) {
    return false;
  }

  @Override
  public double positionsPerSecond() {
    return positionsPerSecond;
  }

  @Override
  public long devices() {
    return keyHashes.size();
  }

  private void deal(PositionCursor row) {
    for (; row.next(); rows++) {
      long hash = row.keyHash();
      Share share = shares.get(Math.floorMod(hash, shares.size()));
      share.rows().add(row);
      keyHashes.add(hash);
      share.numbers().add(rows);
      numberByPosition.putIfAbsent(
          Dice.derive(hash, row.seq() == Position.ABSENT ? row.timeMillis() : row.seq()), rows);
    }
  }

  private long dueMillis(int lap, int number) {
    return (long) (((long) lap * rows + number) * 1000 / positionsPerSecond);
  }

  private final class Laps implements Gateway {
    private final Share share;
    private final ByteWriter key = new ByteWriter();
    private PositionCursor row;
    private byte[] suffix = suffix(0);
    private int lap;
    private int next;
    private long endMillis = durationMillis == 0 ? Long.MAX_VALUE : durationMillis;

    Laps(Share share) {
      this.share = share;
      row = share.rows().cursor();
    }

    @Override
    public void emit(long untilMillis, long startMillis, PositionWriter out) {
      while (!isDone() && nextDueMillis() < untilMillis) {
        row.next();
        key.clear();
        key.raw(row.array(), row.offset(), row.keyLength()).raw(suffix);
        // A key's second byte is the length of its device's name.
        key.array()[1] += (byte) suffix.length;
        out.add(
            key.array(),
            0,
            row.epoch(),
            row.seq(),
            row.timeMillis(),
            row.latE7(),
            row.lonE7(),
            row.accuracyDm(),
            row.speedDmps(),
            row.floor(),
            Position.ABSENT);
        if (++next == share.numbers().size()) {
          next = 0;
          suffix = suffix(++lap);
          row = share.rows().cursor();
        }
      }
    }

    @Override
    public boolean isDone() {
      return share.numbers().isEmpty()
          || nextDueMillis() >= endMillis
          || (durationMillis == 0 && lap > 0);
    }

    @Override
    public void endAt(long newEndMillis) {
      endMillis = Math.min(endMillis, newEndMillis);
    }

    @Override
    public boolean carriesStorm() {
      return false;
    }

    private long nextDueMillis() {
      return dueMillis(lap, share.numbers().getInt(next));
    }

    private byte[] suffix(int ofLap) {
      return (deviceSuffix + LAP_MARK + Integer.toString(ofLap, Character.MAX_RADIX))
          .getBytes(UTF_8);
    }
  }
}
