package dev.waypost.server.sink;

import static dev.waypost.server.kafka.KafkaFields.get;
import static dev.waypost.server.kafka.KafkaFields.set;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/// Stands between a producer and its connections. The producer's own thread sends a record whenever
/// a broker will take it, which may be long after its shard has gone to a node that erased it. So
/// each request waits for the word of every lane that has records in the producer.
final class KafkaGate implements InvocationHandler {
  final KafkaProducer<byte[], byte[]> producer;
  final Set<Destination.Listener> lanes = ConcurrentHashMap.newKeySet();

  private final Sender sender;
  private final Object connections;
  private @Nullable Thread asking;
  private volatile boolean closed;

  KafkaGate(KafkaProducer<byte[], byte[]> producer) {
    this.producer = producer;
    sender = (Sender) get(KafkaProducer.class, "sender", producer);
    connections = get(Sender.class, "client", sender);
    Class<?>[] type = {KafkaClient.class};
    set(
        Sender.class,
        "client",
        sender,
        Proxy.newProxyInstance(type[0].getClassLoader(), type, this));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    // Nothing else ends a new producer's wait for a broker that hangs.
    if (closed && method.getName().equals("connectionFailed")) {
      return true;
    }
    boolean hasRecords =
        arguments != null
            && arguments[0] instanceof ClientRequest request
            && request.apiKey() == ApiKeys.PRODUCE;
    try {
      return hasRecords && !maySend() ? null : method.invoke(connections, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  /// False only once the producer is being closed, which fails all its records.
  private boolean maySend() {
    if (!setAsking(Thread.currentThread())) {
      return false;
    }
    try {
      for (Destination.Listener lane : lanes) {
        lane.beforeSending();
      }
    } catch (InterruptedException _) {
      return false;
    }
    return setAsking(null);
  }

  private synchronized boolean setAsking(@Nullable Thread thread) {
    asking = thread;
    return !closed;
  }

  /// Waits for the producer's thread, which may be looking up a name.
  void close() {
    shut();
    producer.close(Duration.ZERO);
  }

  /// No request begins after this. It does not wait.
  void shut() {
    synchronized (this) {
      closed = true;
      if (asking != null) {
        asking.interrupt();
      }
    }
    sender.forceClose();
  }
}
