package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PositionHeadTest {
  private final PositionHead head = new PositionHead(0, SegmentSizes.DEFAULT, 0);

  @Test
  void givesNoOperatorTheTrackOfAnotherThatHasTheSameRank() throws IOException {
    List<String> pair = operatorsWhoseVansShareARank();
    pair.forEach(this::addVan);

    for (String operator : pair) {
      List<String> seen = new ArrayList<>();
      long rank = rankOfVan(operator);
      head.forEach(operator, rank, rank + 1, track -> seen.add(DeviceKey.operator(track.key(), 0)));

      assertThat(seen).containsExactly(operator);
    }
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
    head.append(new PositionWriter().add(Position.of(operator, "van", 1, 1, 52, 21)));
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
