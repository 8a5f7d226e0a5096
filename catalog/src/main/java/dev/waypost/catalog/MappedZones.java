package dev.waypost.catalog;

import dev.waypost.geo.memory.Region;
import dev.waypost.geo.zone.ZoneCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Checks each zone as it is used, where the journal is mapped and so shows whatever the disk
/// holds. A reader that meets damage waits for a good copy, since a replica may neither judge by a
/// bad one nor pass over a position. Safe for any thread.
final class MappedZones implements Region.Guard {
  private static final Logger LOG = LoggerFactory.getLogger(MappedZones.class);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final int REMEMBERED = 1021;

  interface Mender {
    /// Mends the records that have bytes in this range.
    void mend(long from, long to) throws IOException;
  }

  private record Checked(long address, long nanos) {}

  private final Region file;
  private final BlockSums sums;
  private final BooleanSupplier isOpen;

  /// Large zones that were found sound, by their addresses.
  private final @Nullable Checked[] checked = new Checked[REMEMBERED];

  private volatile @Nullable Mender mender;

  MappedZones(Region file, BlockSums sums, BooleanSupplier isOpen) {
    this.file = file;
    this.sums = sums;
    this.isOpen = isOpen;
  }

  void mendWith(Mender newMender) {
    mender = newMender;
  }

  @Override
  public void awaitSound(long zone) {
    for (long block = firstDamaged(zone); block >= 0; block = firstDamaged(zone)) {
      Mender present = mender;
      var damage = new IOException("zones.journal is damaged at byte " + block);
      if (present == null || !isOpen.getAsBoolean()) {
        throw new UncheckedIOException(damage);
      }
      try {
        present.mend(block, block + BlockSums.BLOCK_BYTES);
      } catch (IOException e) {
        damage = e;
      }
      if (firstDamaged(zone) == block) {
        pause(damage);
      }
    }
  }

  private static void pause(IOException damage) {
    LOG.error("Waiting for a good copy of a zone: {}", damage.getMessage());
    try {
      Thread.sleep(RETRY);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(damage);
    }
  }

  private long firstDamaged(long zone) {
    long lengthChecked =
        Math.ceilDiv(zone + Integer.BYTES, BlockSums.BLOCK_BYTES) * BlockSums.BLOCK_BYTES;
    long damaged = sums.firstChanged(file, zone, lengthChecked);
    if (damaged >= 0) {
      return damaged;
    }
    int length = ZoneCodec.length(file.memory(), zone);
    if (length <= JournalCheck.SMALL_BYTES) {
      return sums.firstChanged(file, lengthChecked, zone + length);
    }
    int slot = (int) (zone % REMEMBERED);
    Checked last = checked[slot];
    if (last == null || last.address() != zone || JournalCheck.isStale(last.nanos())) {
      damaged = sums.firstChanged(file, lengthChecked, zone + length);
      checked[slot] = damaged < 0 ? new Checked(zone, System.nanoTime()) : null;
    }
    return damaged;
  }
}
