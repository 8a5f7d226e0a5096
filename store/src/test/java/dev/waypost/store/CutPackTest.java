package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A pack's first part is a whole segment, so no checksum shows a cut just after it.
class CutPackTest {
  @TempDir Path root;

  @Test
  void aPackThatIsCutAtAnyPageIsNeitherReadNorPassedOn() throws IOException {
    var folder = new SegmentFolder(root.resolve("owner"));
    ShardHistory history =
        ShardHistory.open(
            folder, SlotRange.ALL, Manifest.empty(SlotRange.ALL), Runnable::run, Traffic.SMALL);
    new Traffic(5, SlotRange.ALL).entries(600).forEach(entry -> entry.appendTo(history));
    history.setPacking(new Packing(200_000, Long.MAX_VALUE));
    Traffic.save(history);
    Manifest saved = Manifest.fromBytes(Traffic.save(history).toBytes());
    SegmentId pack = saved.segments().getFirst();
    assertThat(pack.isRepacked()).isTrue();
    byte[] whole = Files.readAllBytes(folder.file(pack));
    var other = new SegmentFolder(root.resolve("other"));
    other.expect(saved);

    for (int length = 0; length < whole.length; length += PageReader.PAGE_BYTES) {
      Files.write(folder.file(pack), Arrays.copyOf(whole, length));
      assertDamaged(() -> Traffic.readPositions(history, Selection.of("acme"), 1000));
      assertDamaged(() -> history.requireSound(pack.fileName()));
      assertDamaged(() -> other.fetch(pack, folder::chunk));
      assertThat(other.share(pack, List.of(root.resolve("owner")))).isFalse();
      var restarted = new SegmentFolder(root.resolve("owner"));
      assertDamaged(() -> ShardHistory.open(restarted, SlotRange.ALL, saved, Runnable::run));
    }
  }

  @Test
  void aPackWithNoListedLengthIsNotShortenedOnASoundReplica() throws IOException {
    Cut cut = cutAfterFirstPart();
    SegmentFolder owner = cut.owner();
    owner.compareWith((_, length) -> Optional.of(cut.sound().sizeBytes(cut.pack()) > length));

    assertDamaged(() -> owner.open(cut.pack()).close());
    assertDamaged(() -> owner.verify(cut.pack()));
    assertThat(owner.lengthsOf(cut.saved().positions(), cut.saved().alerts())).isEmpty();

    owner.fetch(cut.pack(), cut.sound()::chunk);
    owner.verify(cut.pack());
    assertThat(owner.lengthsOf(cut.saved().positions(), cut.saved().alerts()))
        .containsEntry(cut.pack().fileName(), cut.sound().sizeBytes(cut.pack()));
  }

  @Test
  void norIfTheLengthOfACutCopyHasBeenListed() throws IOException {
    Cut cut = cutAfterFirstPart();
    SegmentFolder owner = cut.owner();
    owner.compareWith((_, _) -> Optional.of(false));
    owner.verify(cut.pack());
    Manifest saved = cut.saved();
    Manifest listed = saved.withFiles(saved.positions(), saved.alerts(), saved.purged(), owner);
    var follower = new SegmentFolder(root.resolve("sound"));
    follower.expect(listed);
    owner.compareWith((_, length) -> Optional.of(follower.sizeBytes(cut.pack()) > length));

    assertDamaged(() -> owner.verify(cut.pack()));
    owner.fetch(cut.pack(), follower::chunk);
    for (SegmentFolder folder : List.of(follower, owner)) {
      try (PageReader pages = folder.open(cut.pack())) {
        assertThat(pages.isPack()).isTrue();
      }
    }
  }

  @Test
  void withNoOtherCopyItIsTheSameAsAnUnpackedPartAndSoIsNamed() throws IOException {
    Cut cut = cutAfterFirstPart();
    var unpacked = new SegmentFolder(root.resolve("unpacked"));
    try (PageReader whole = cut.sound().open(cut.pack())) {
      Pack.forEach(
          whole,
          part -> {
            unpacked.write(cut.pack(), part.pages()::copyTo);
            return false;
          });
    }
    assertThat(cut.owner().file(cut.pack())).hasSameBinaryContentAs(unpacked.file(cut.pack()));

    cut.owner().verify(cut.pack());
    List<SegmentId> listed = cut.saved().segments();
    assertThat(cut.owner().unconfirmed(listed)).containsExactly(cut.pack().fileName());
    assertThat(unpacked.unconfirmed(listed)).as("one whose length is known").isEmpty();
    assertThat(new SegmentFolder(root.resolve("sound")).unconfirmed(listed)).as("packs").isEmpty();
  }

  private record Cut(SegmentFolder sound, SegmentFolder owner, Manifest saved, SegmentId pack) {}

  private Cut cutAfterFirstPart() throws IOException {
    var sound = new SegmentFolder(root.resolve("sound"));
    ShardHistory history =
        ShardHistory.open(
            sound, SlotRange.ALL, Manifest.empty(SlotRange.ALL), Runnable::run, Traffic.SMALL);
    new Traffic(5, SlotRange.ALL).entries(600).forEach(entry -> entry.appendTo(history));
    history.setPacking(new Packing(200_000, Long.MAX_VALUE));
    Traffic.save(history);
    Manifest saved = Traffic.save(history);
    SegmentId pack = saved.segments().getFirst();
    var owner = new SegmentFolder(root.resolve("owner"));
    try (PageReader whole = sound.open(pack);
        var cut = Files.newOutputStream(owner.file(pack))) {
      Pack.forEach(
          whole,
          part -> {
            part.pages().copyTo(cut);
            return false;
          });
    }

    return new Cut(sound, owner, saved, pack);
  }

  private static void assertDamaged(ThrowingCallable use) {
    assertThatThrownBy(use).isInstanceOf(DamagedSegmentException.class);
  }
}
