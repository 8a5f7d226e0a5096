package dev.waypost.cluster.doubt;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import java.util.Optional;

/// An override of the control group loses the revocations that no survivor had heard of, and a
/// restore those since its backup. What is left says the same of a key that was never revoked. So
/// no operator's key works after either, until an administrator has gone through them.
public record SuspendedKeys(Control control) implements Doubts.Source {
  public static final String KEYS_TABLE = "keys";
  public static final Table<Boolean> TABLE = new Table<>("suspended-keys", Boolean.class);

  private static final String ROW = "all";

  /// Adds the suspension to the change of an override or a restore, if there is any key.
  public static void begin(ControlView view, Change change) {
    if (!view.keysThatDifferFrom(ControlView.EMPTY, new Table<>(KEYS_TABLE, Object.class))
        .isEmpty()) {
      change.put(TABLE, ROW, true);
    }
  }

  public static boolean in(ControlView view) {
    return view.get(TABLE, ROW).isPresent();
  }

  @Override
  public Optional<String> reason() {
    return Optional.of(
            "Operators' keys are suspended, since a restore or an override may have undone a revocation."
                + " Check 'keys list', and revoke again each key that has come back. If the admin key"
                + " had been rotated, rotate it again. Order again any erasure that 'erasures list'"
                + " lacks. Then confirm that the rest may work.")
        .filter(_ -> in(control.view()));
  }

  @Override
  public void confirm() {
    control.delete(TABLE, ROW);
  }
}
