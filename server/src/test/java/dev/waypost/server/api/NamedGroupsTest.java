package dev.waypost.server.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class NamedGroupsTest {
  /// That of a node which hears most of some shard, and not the control group.
  private static final class Minority implements Control {
    @Override
    public ControlView view() {
      return ControlView.EMPTY;
    }

    @Override
    public ControlView newestInReach() {
      return view();
    }

    @Override
    public ControlView refresh() {
      throw new IllegalStateException("no quorum");
    }

    @Override
    public boolean commit(Change change) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void watch(Consumer<ControlView> listener) {}
  }

  @Test
  void aMinorityGivesNoOldMembers() {
    assertThatThrownBy(() -> NamedGroups.today(new Minority(), "acme")).hasMessage("no quorum");
  }
}
