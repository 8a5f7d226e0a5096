package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.model.HeapPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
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
  private static final long MOST_COPIED_BYTES = HeapPlan.HERE.bytes(HeapPlan.Part.COPIED_ZONES);

  interface Mender {
    /// Mends the records that have bytes in this range.
    void mend(long from, long to) throws IOException;
  }

  private final Region file;
  private final BlockSums sums;
  private final BooleanSupplier isOpen;

  /// Sound copies of the large zones that are in use, by their addresses.
  private final Cache<Long, MemorySegment> copies =
      Caffeine.newBuilder()
          .maximumWeight(MOST_COPIED_BYTES)
          .weigher((Long _, MemorySegment copy) -> (int) copy.byteSize())
          .executor(Runnable::run)
          .build();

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

  @Override
  public @Nullable MemorySegment awaitSoundOrCopy(long zone) {
    // A damaged length either leads to no copy, or is found when the zone is checked.
    if (ZoneCodec.length(file.memory(), zone) > JournalCheck.SMALL_BYTES) {
      MemorySegment known = copies.getIfPresent(zone);
      return known != null ? known : copy(zone);
    }
    awaitSound(zone);
    return null;
  }

  private MemorySegment copy(long zone) {
    byte[] bytes;
    do {
      awaitSound(zone);
      MemorySegment memory = file.memory();
      bytes = memory.asSlice(zone, ZoneCodec.length(memory, zone)).toArray(JAVA_BYTE);
    } while (firstDamaged(zone) >= 0);
    MemorySegment copy = MemorySegment.ofArray(bytes);
    copies.put(zone, copy);
    return copy;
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
    return damaged >= 0
        ? damaged
        : sums.firstChanged(file, lengthChecked, zone + ZoneCodec.length(file.memory(), zone));
  }
}
