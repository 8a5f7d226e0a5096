import dev.waypost.cluster.peer.*;
import dev.waypost.cluster.raft.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;

/// The CPU of replicating entries of 6,700 rows, plain and packed by turns of 2 s. Three nodes in one
/// JVM have mutual TLS, fsync and a state machine that does nothing: DIR PORT
void main(String[] args) throws Exception {
  List<NodeId> ids = List.of(new NodeId("0"), new NodeId("1"), new NodeId("2"));
  Function<NodeId, Address> address =
      id -> new Address("127.0.0.1", Integer.parseInt(args[1]) + 10 * ids.indexOf(id));
  Machine nothing = new Machine() {
    public void restore(InputStream in) {}
    public byte[] apply(long index, ByteBuffer entry) { return new byte[0]; }
    public Capture capture() { return _ -> {}; }
    public boolean announcesCommits() { return false; }
    public boolean wantsCheckpoint(long entries, long bytes, long last) { return bytes > 50 << 20; }
  };
  PeerTls tls = PeerTls.of(JoinSecret.random());
  List<RaftGroup> replicas = new ArrayList<>();
  for (NodeId id : ids) {
    Peer self = new Peer(id, address.apply(id));
    var host = new RaftHost(Path.of(args[0], id.text()),
        Peers.listen(self, self.address(), tls, address.andThen(Optional::of), new SimpleMeterRegistry()));
    for (int group = 0; group < 6; group++) {
      replicas.add(host.open("g" + group, ids, nothing));
    }
  }
  Thread.sleep(4000);
  int[] sizes = {203_000, 104_000};
  List<List<Long>> nanos = List.of(new ArrayList<>(), new ArrayList<>());
  for (int turn = 0; turn < 36; turn++) {
    long before = cpuNanos();
    int entries = 0;
    for (int beat = 0; beat < 20; beat++) {
      int size = sizes[turn % 2];
      var sent = replicas.stream().filter(RaftGroup::isLeader).map(r -> r.submit(new byte[size])).toList();
      sent.forEach(each -> each.exceptionally(_ -> null).join());
      entries += sent.size();
      Thread.sleep(70);
    }
    if (turn >= 10) {
      nanos.get(turn % 2).add((cpuNanos() - before) / Math.max(1, entries) / 6_700);
    }
  }
  nanos.forEach(each -> IO.println("ns a row: " + each.stream().sorted().toList()));
  System.exit(0);
}

/// Of all threads but the compilers.
long cpuNanos() throws IOException {
  long sum = 0;
  for (File task : new File("/proc/self/task").listFiles()) {
    try {
      if (!Files.readString(task.toPath().resolve("comm")).contains("Compiler")) {
        sum += Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
      }
    } catch (NoSuchFileException _) {
      // It has ended.
    }
  }
  return sum;
}
