import dev.waypost.cluster.peer.*;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftHost;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.ratis.conf.*;
import org.apache.ratis.grpc.*;
import org.apache.ratis.protocol.*;
import org.apache.ratis.server.*;
import org.apache.ratis.server.RaftServerConfigKeys.*;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.*;

/// The CPU that replication alone costs: three nodes in one JVM, mutual TLS, fsync, and a state
/// machine that does nothing. `peers` is the product's transport and `grpc` is Ratis's own.
///
///     java -cp waypost.jar:ratis-grpc-3.3.0.jar LogCost.java peers|grpc DIR PORT GROUPS INTERVAL_MS BYTES
public class LogCost {
  interface Group extends Function<byte[], CompletableFuture<?>> {}

  static final PeerTls TLS = PeerTls.of(JoinSecret.random());

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[1]);
    int port = Integer.parseInt(args[2]);
    int count = Integer.parseInt(args[3]);
    long interval = Long.parseLong(args[4]) * 1_000_000;
    byte[] entry = new byte[Integer.parseInt(args[5])];
    new Random(1).nextBytes(entry);
    List<Group> groups = args[0].equals("grpc") ? grpc(dir, port, count) : peers(dir, port, count);
    Thread.sleep(4000);
    long start = System.nanoTime();
    Queue<Long> latencies = new ConcurrentLinkedQueue<>();
    for (int i = 0; i < count; i++) {
      Group group = groups.get(i);
      long first = start + (Boolean.getBoolean("aligned") ? 0 : interval * i / count);
      Thread.ofPlatform().daemon().start(() -> {
        for (long due = first; ; due += interval) {
          LockSupport.parkNanos(due - System.nanoTime());
          long from = due;
          group.apply(entry).thenRun(() -> latencies.add(System.nanoTime() - from));
        }
      });
    }
    Thread.sleep(25_000);
    latencies.clear();
    long before = cpuNanos();
    Thread.sleep(15_000);
    long cpu = cpuNanos() - before;
    List<Long> sorted = latencies.stream().sorted().toList();
    System.out.printf("%s: %.2f cores, %.2f ms of CPU an entry, commit p50 %.1f ms, p99 %.1f ms%n",
        String.join(" ", args[0], args[3], args[4], args[5]), cpu / 15e9, cpu / 1e6 / sorted.size(),
        sorted.get(sorted.size() / 2) / 1e6, sorted.get(sorted.size() * 99 / 100) / 1e6);
    System.exit(0);
  }

  static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  static List<Group> peers(Path dir, int port, int count) throws Exception {
    List<NodeId> ids = List.of(new NodeId("0"), new NodeId("1"), new NodeId("2"));
    Function<NodeId, Address> address = id -> new Address("127.0.0.1", port + 10 * ids.indexOf(id));
    List<RaftHost> hosts = new ArrayList<>();
    for (NodeId id : ids) {
      Peer self = new Peer(id, address.apply(id));
      hosts.add(new RaftHost(dir.resolve(id.text()),
          Peers.listen(self, self.address(), TLS, address.andThen(Optional::of), new SimpleMeterRegistry())));
    }
    Machine nothing = new Machine() {
      public void restore(InputStream in) {}
      public byte[] apply(long index, ByteBuffer entry) { return new byte[0]; }
      public Capture capture() { return _ -> {}; }
      public boolean announcesCommits() { return false; }
      public boolean wantsCheckpoint(long entries, long bytes, long last) { return false; }
    };
    List<Group> groups = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<dev.waypost.cluster.raft.RaftGroup> replicas = new ArrayList<>();
      for (RaftHost host : hosts) replicas.add(host.open("g" + i, ids, nothing));
      groups.add(entry -> replicas.stream().filter(r -> r.isLeader()).findAny()
          .map(r -> r.submit(entry)).orElseGet(CompletableFuture::new));
    }
    return groups;
  }

  static List<Group> grpc(Path dir, int port, int count) throws Exception {
    List<RaftPeer> peers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      peers.add(RaftPeer.newBuilder().setId("n" + i).setAddress("localhost:" + (port + i)).build());
    }
    List<RaftServer> servers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      RaftProperties p = new RaftProperties();
      RaftServerConfigKeys.setStorageDir(p, List.of(dir.resolve("n" + i).toFile()));
      Rpc.setTimeoutMin(p, TimeDuration.valueOf(500, TimeUnit.MILLISECONDS));
      Rpc.setTimeoutMax(p, TimeDuration.valueOf(800, TimeUnit.MILLISECONDS));
      Log.setLogMetadataEnabled(p, false);
      Log.setSegmentSizeMax(p, SizeInBytes.valueOf("8MB"));
      Log.setSegmentCacheNumMax(p, 1);
      Log.Appender.setWaitTimeMin(p, TimeDuration.ZERO);
      GrpcConfigKeys.Server.setHost(p, "127.0.0.1");
      GrpcConfigKeys.Server.setPort(p, port + i);
      GrpcConfigKeys.Server.setHeartbeatChannel(p, false);
      GrpcConfigKeys.Server.setWorkerGroupSize(p, 2);
      GrpcConfigKeys.setFlowControlWindow(p, SizeInBytes.valueOf("8MB"));
      Parameters tls = new Parameters();
      GrpcConfigKeys.TLS.setConf(tls, new GrpcTlsConfig(TLS.keyManager(), TLS.trustManager(), true));
      RaftServer server = RaftServer.newBuilder().setServerId(peers.get(i).getId())
          .setProperties(p).setParameters(tls)
          .setStateMachineRegistry(_ -> new BaseStateMachine() {
            public CompletableFuture<Message> applyTransaction(TransactionContext t) {
              updateLastAppliedTermIndex(t.getLogEntry().getTerm(), t.getLogEntry().getIndex());
              return CompletableFuture.completedFuture(Message.EMPTY);
            }
          }).build();
      server.start();
      servers.add(server);
    }
    List<Group> groups = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      RaftGroup group = RaftGroup.valueOf(RaftGroupId.randomId(), peers);
      List<RaftServer.Division> replicas = new ArrayList<>();
      for (RaftServer server : servers) {
        server.groupManagement(GroupManagementRequest.newAdd(ClientId.randomId(), server.getId(), 0, group, true));
        replicas.add(server.getDivision(group.getGroupId()));
      }
      ClientId client = ClientId.randomId();
      groups.add(entry -> {
        for (RaftServer.Division replica : replicas) {
          if (replica.getInfo().isLeaderReady()) {
            try {
              return ((RaftClientAsynchronousProtocol) replica).submitClientRequestAsync(
                  RaftClientRequest.newBuilder().setClientId(client).setCallId(System.nanoTime())
                      .setServerId(replica.getId()).setGroupId(group.getGroupId())
                      .setType(RaftClientRequest.writeRequestType())
                      .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry))).build());
            } catch (java.io.IOException e) {
              break;
            }
          }
        }
        return new CompletableFuture<>();
      });
    }
    return groups;
  }
}
