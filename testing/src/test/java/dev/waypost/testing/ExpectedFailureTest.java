package dev.waypost.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void aBugThatShowsSkipsItsTest() {
    assertThatThrownBy(() -> ExpectedFailure.run(() -> fail("wrong"), "some-bug"))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void aBugThatIsGoneFailsItsTest() {
    assertThatThrownBy(() -> ExpectedFailure.run(() -> null, "some-bug"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("some-bug is gone");
  }

  @Test
  void aTestThatBreaksIsNotExcused() {
    assertThatThrownBy(
            () ->
                ExpectedFailure.run(
                    () -> {
                      throw new IllegalStateException();
                    },
                    "some-bug"))
        .isInstanceOf(IllegalStateException.class);
  }
}
