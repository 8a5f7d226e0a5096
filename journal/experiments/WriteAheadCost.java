import dev.waypost.cluster.peer.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/// The event loops' CPU and wake-ups for an entry of 360 KB between two idle nodes: PORT. See ../fewer-entries.md.
void main(String[] args) throws Exception {
  var tls = PeerTls.of(JoinSecret.random());
  Map<NodeId, Address> where = new HashMap<>();
  List<Peers> nodes = new ArrayList<>();
  for (int i = 0; i < 2; i++) {
    var address = new Address("127.0.0.1", Integer.parseInt(args[0]) + 10 * i);
    where.put(new NodeId("n" + i), address);
    nodes.add(Peers.listen(new Peer(new NodeId("n" + i), address), address, tls, id -> Optional.ofNullable(where.get(id)), new SimpleMeterRegistry()));
  }
  nodes.get(1).register("entry", (Peers.Handler) _ -> CompletableFuture.completedFuture(new byte[40]));
  var entry = Body.of(new byte[360_000]);
  for (int pass = 0; pass < 5; pass++) {
    long[] before = loops();
    for (int i = 0; i < 300; i++) {
      nodes.get(0).call(Lane.LOG, new NodeId("n1"), "entry", entry, Duration.ofSeconds(9)).join();
      Thread.sleep(10);
    }
    long[] after = loops();
    IO.print((after[0] - before[0]) / 300_000 + " us, " + (after[1] - before[1]) / 300.0 + " wake-ups; ");
  }
  IO.println();
  nodes.forEach(Peers::close);
}

long[] loops() throws Exception {
  long[] sums = new long[2];
  for (var task : new java.io.File("/proc/self/task").listFiles()) {
    if (task.exists() && Files.readString(task.toPath().resolve("comm")).startsWith("peers")) {
      String[] words = Files.readString(task.toPath().resolve("schedstat")).trim().split(" ");
      sums[0] += Long.parseLong(words[0]);
      sums[1] += Long.parseLong(words[2]);
    }
  }
  return sums;
}
