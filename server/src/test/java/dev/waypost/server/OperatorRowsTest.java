package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.model.Erasure;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.erasure.OperatorRows;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OperatorRowsTest {
  private static final Erasure ORDER =
      new Erasure("1", "acme", null, Long.MIN_VALUE, Long.MAX_VALUE, 0);

  private final Control control = new TestNodes.OneNodeControl();

  @Test
  void aKeyThatIsMadeDuringTheRemovalIsRevokedToo() {
    issue("old");

    new OperatorRows(beforeFirstCommit(() -> issue("new")), ORDER).removeAll();

    assertThat(liveKeys()).isEmpty();
  }

  @Test
  void aSlowCopyOfTheRequestLeavesTheNextOperatorOfThatNameAlone() {
    issue("old");
    Control slow =
        beforeFirstCommit(
            () -> {
              new OperatorRows(control, ORDER).removeAll();
              control.put(ErasureOrders.ALL, ORDER.id(), ORDER);
              issue("new");
            });

    assertThatThrownBy(new OperatorRows(slow, ORDER)::removeAll)
        .isInstanceOf(OperatorRows.OvertakenException.class);

    assertThat(liveKeys()).containsExactly("new");
  }

  private void issue(String id) {
    control.put(
        Keys.TABLE,
        id,
        new Keys.Stored(id, "acme", Set.of(Scope.READ), "", 0, false, new byte[0], false));
  }

  private Stream<String> liveKeys() {
    return control.view().ofOperator(Keys.TABLE, "acme").stream()
        .filter(key -> !key.revoked())
        .map(Keys.Stored::id);
  }

  private Control beforeFirstCommit(Runnable event) {
    return new Control() {
      private boolean hasCommitted;

      @Override
      public ControlView view() {
        return control.view();
      }

      @Override
      public ControlView refresh() {
        return control.refresh();
      }

      @Override
      public boolean commit(Change change) {
        if (!hasCommitted) {
          hasCommitted = true;
          event.run();
        }
        return control.commit(change);
      }

      @Override
      public void watch(Consumer<ControlView> listener) {
        control.watch(listener);
      }
    };
  }
}
