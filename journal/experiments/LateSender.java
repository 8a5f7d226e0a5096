import dev.waypost.cluster.delay.*;
import java.util.List;

/// A named sender has a 14 s old batch logged, and then nothing for 23 s. How long do waits run?
/// Run with `java -cp cli/target/waypost.jar LateSender.java`.
void main() {
  long s = 1_000_000_000L;
  for (long node : new long[] {0, 5, 10}) {
    Senders senders = new Senders(null, 0);
    WaitClock clock = new WaitClock(senders, now -> List.of(new Holdup(Holdup.Kind.LATE, "op0", node * s, now + s)), 0);
    var sender = senders.onQueued(7, "op0", false, 0, 0);
    long ran = 0;
    for (long t = s / 10; t <= 37 * s; t += s / 10) {
      if (t == 14 * s) {
        sender.onLogged(false, 0, t);
      }
      clock.look(t);
      var time = clock.take(t);
      var delay = time.delays().get("op0");
      if (t > 14 * s) {
        ran += time.elapsedMillis() - (delay == null ? 0 : delay.stoodMillis());
      }
    }
    IO.println("node reports " + node + " s: waits ran for " + ran + " ms of 23,000");
  }
}
