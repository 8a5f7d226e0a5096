package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PositionHeadTest {
  private final PositionHead head = new PositionHead(0, SlotRange.ALL, SegmentSizes.DEFAULT, null);

  @Test
  void givesNoOperatorTheTrackOfAnotherThatHasTheSameRank() throws IOException {
    List<String> pair = operatorsWhoseVansShareARank();
    pair.forEach(this::addVan);

    for (String operator : pair) {
      List<String> seen = new ArrayList<>();
      long rank = rankOfVan(operator);
      head.forEach(operator, rank, rank + 1, track -> seen.add(DeviceKey.operator(track.key(), 0)));

      head.forDevice(
          DeviceKey.of(operator, "van"), track -> seen.add(DeviceKey.operator(track.key(), 0)));

      assertThat(seen).containsExactly(operator, operator);
    }
  }

  @Test
  void keepsDevicesOfOneRankInOrderOfArrival() throws IOException {
    Map<Long, String> byRank = new HashMap<>();
    String first = null;
    String second = null;
    while (first == null) {
      second = "d" + byRank.size();
      first = byRank.put(CodedTrack.rankOf(DeviceKey.of("acme", second), 0), second);
    }
    Stream.of(second, first, second).forEach(device -> add(head, "acme", device));

    assertThat(devicesOf(head)).containsExactly(second, first);
  }

  /// With a pass over the rows for each device, this would read 40 billion rows.
  @Test
  void partsAnyNumberOfDevicesOfOneBin() throws IOException {
    var narrow = new PositionHead(0, new SlotRange(0, 1), SegmentSizes.DEFAULT, null);
    List<String> devices = IntStream.range(0, 200_000).mapToObj(i -> "t" + i).toList();
    var rows = new PositionWriter();
    for (int seq = 1; seq <= 2; seq++) {
      for (String device : devices) {
        rows.add(Position.of("acme", device, seq, seq, 52, 21));
      }
    }
    narrow.append(rows);

    List<String> byRank =
        devices.stream()
            .sorted(comparingLong(device -> CodedTrack.rankOf(DeviceKey.of("acme", device), 0)))
            .toList();
    assertThat(devicesOf(narrow).equals(byRank)).as("one track each, by rank").isTrue();
  }

  /// XXH3 multiplies the last two words of such a key, each with a public word taken off. So if the
  /// first is that very word, the second does not count.
  @Test
  void partsAnyNumberOfChosenIdsOfOneRank() throws IOException {
    byte[] start = DeviceKey.of("acme", "a".repeat(26));
    LittleEndian.putLong(start, 16, 0xdb979083e96dd4deL);
    var rows = new PositionWriter();
    for (int seq = 1; seq <= 2; seq++) {
      for (int device = 0; device < 200_000; device++) {
        LittleEndian.putLong(start, 24, device);
        rows.add(start, 0, ABSENT, seq, seq, 52, 21, UNKNOWN, UNKNOWN, ABSENT, ABSENT);
      }
    }
    head.append(rows);

    long rank = CodedTrack.rankOf(start, 0);
    var seen = new LongArrayList();
    head.forEach("acme", rank, rank + 1, track -> seen.add(LittleEndian.getLong(track.key(), 24)));
    assertThat(Arrays.equals(seen.toLongArray(), LongStream.range(0, 200_000).toArray()))
        .as("one track each, in order of arrival")
        .isTrue();
  }

  @Test
  void tellsApartKeysOfEveryLengthThatDifferInOneByte() throws IOException {
    List<String> devices = new ArrayList<>();
    for (int length = 1; length <= 60; length++) {
      devices.add("a".repeat(length));
      for (int at = 0; at < length; at++) {
        devices.add("a".repeat(at) + "b" + "a".repeat(length - at - 1));
      }
    }
    var narrow = new PositionHead(0, new SlotRange(0, 1), SegmentSizes.DEFAULT, null);
    for (int round = 0; round < 2; round++) {
      devices.forEach(device -> add(narrow, "o", device));
    }

    List<String> all = new ArrayList<>();
    narrow.forEach("o", 0, CodedTrack.RANKS, track -> all.add(DeviceKey.device(track.key(), 0)));
    assertThat(all).containsExactlyInAnyOrderElementsOf(devices);
    for (String device : devices) {
      var rows = new PositionWriter();
      narrow.forDevice(
          DeviceKey.of("o", device), track -> new TrackCodec(0).decode(track, rows, () -> true));
      List<String> read = new ArrayList<>();
      for (var row = rows.cursor(); row.next(); ) {
        read.add(row.device());
      }
      assertThat(read).containsExactly(device, device);
    }
  }

  private static List<String> devicesOf(PositionHead head) throws IOException {
    List<String> seen = new ArrayList<>();
    head.forEach("acme", 0, CodedTrack.RANKS, track -> seen.add(DeviceKey.device(track.key(), 0)));
    return seen;
  }

  private static void add(PositionHead head, String operator, String device) {
    head.append(new PositionWriter().add(Position.of(operator, device, 1, 1, 52, 21)));
  }

  @Test
  void leavesOutOfAnImageTheLaterRowsThatAReaderHasSeen() throws IOException {
    addVan("early");
    Head.Image image = head.capture();
    byte[] before = bytesOf(image);
    addVan("late");

    assertThat(head.operators()).containsExactly("early", "late");
    byte[] whole = bytesOf(head.capture());
    assertThat(bytesOf(image)).isEqualTo(before).isNotEqualTo(whole);
    assertThat(bytesOf(head.capture())).isEqualTo(whole);
  }

  private void addVan(String operator) {
    add(head, operator, "van");
  }

  private static byte[] bytesOf(Head.Image image) throws IOException {
    var out = new ByteArrayOutputStream();
    image.writeTo(new PageWriter(out));
    return out.toByteArray();
  }

  private static List<String> operatorsWhoseVansShareARank() {
    Map<Long, String> byRank = new HashMap<>();
    while (true) {
      String operator = "o" + byRank.size();
      String earlier = byRank.put(rankOfVan(operator), operator);
      if (earlier != null) {
        return List.of(earlier, operator);
      }
    }
  }

  private static long rankOfVan(String operator) {
    return CodedTrack.rankOf(DeviceKey.of(operator, "van"), 0);
  }
}
