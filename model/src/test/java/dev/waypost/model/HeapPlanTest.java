package dev.waypost.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.HeapPlan.Kind;
import dev.waypost.model.HeapPlan.Mark;
import dev.waypost.model.HeapPlan.Part;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapPlanTest {
  @ParameterizedTest
  @ValueSource(longs = {1_024, 2_048, 3_072, 5_700, 12_800, 31_000})
  void aFullBudgetAndAllThatStaysBesideItLeaveTheCollectorRoom(long heapMib) {
    var plan = new HeapPlan(heapMib << 20);
    plan.setLiveBytes(plan.bytes(Mark.SHORT));
    long beside =
        Arrays.stream(Part.values())
            .filter(part -> part.kind() == Kind.YIELDS || part.kind() == Kind.FIXED)
            .mapToLong(plan::bytes)
            .sum();

    assertThat(plan.stayingBytes() + plan.passingBytes() + beside)
        .isLessThan(plan.heapBytes() / 100 * 91);
    assertThat(plan.mostStayingBytes() + beside).isLessThan(plan.bytes(Mark.FULL));
  }

  @Test
  void aPartYieldsOnlyWhileTheHeapIsShort() {
    var plan = new HeapPlan(8_000);
    plan.setLiveBytes(plan.bytes(Mark.EASY));
    assertThat(plan.bytes(Part.TILES)).isEqualTo(1_000);
    plan.setLiveBytes(6_000);
    assertThat(plan.bytes(Part.TILES)).isEqualTo(500);
    assertThat(plan.bytes(Part.CREDIT)).isEqualTo(500);
    plan.setLiveBytes(0);
    assertThat(plan.bytes(Part.TILES)).isEqualTo(1_000);
  }
}
