package dev.waypost.cluster.catalog;

import static dev.waypost.cluster.catalog.CatalogCapacity.MAX_REVISIONS;
import static dev.waypost.cluster.catalog.CatalogCapacity.MAX_VERSIONS;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.testing.KnownBug;
import org.junit.jupiter.api.Test;

class CatalogCapacityTest {
  @Test
  @KnownBug("busy-catalog-runs-out-of-numbers")
  void aMonthOfTwoThousandEditsASecondFits() {
    long edits = 2_000L * 86_400 * 30;
    assertThatCode(() -> CatalogCapacity.require(edits, edits)).doesNotThrowAnyException();
  }

  @Test
  void anEditIsRefusedBeforeTheIndexRunsOutOfNumbers() {
    assertThatCode(() -> CatalogCapacity.require(MAX_VERSIONS - 1, MAX_REVISIONS))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> CatalogCapacity.require(1, Integer.MAX_VALUE - 1))
        .hasMessageContaining("catalog is full");
    assertThatThrownBy(() -> CatalogCapacity.require((1L << 32) - 1, 1))
        .hasMessageContaining("catalog is full");
  }
}
