package org.apache.ratis.server.impl;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;

/// Avoids a hang in Ratis 3.3.0. A replica that closes waits for a thread to hand over all
/// committed entries. If a failed write has closed the log meanwhile, that thread spins for ever.
public final class UpdaterStop {
  private UpdaterStop() {}

  /// Tells the thread that it has handed over enough.
  @SuppressWarnings("unchecked")
  public static void now(RaftServer.Division division) {
    try {
      StateMachineUpdater updater = ((RaftServerImpl) division).getState().getStateMachineUpdater();
      Field stopIndex = StateMachineUpdater.class.getDeclaredField("stopIndex");
      stopIndex.setAccessible(true);
      ((AtomicReference<Long>) stopIndex.get(updater)).set(Long.MIN_VALUE);
      updater.notifyUpdater();
    } catch (IllegalStateException _) {
      // The replica never got as far as starting it.
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis stops differently", e);
    }
  }
}
