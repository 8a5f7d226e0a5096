package dev.waypost.e2e;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/// Passes requests to a Kafka broker, but answers the first batch itself with NOT_LEADER, and
/// slowly enough that a producer may have sent its second.
final class FirstBatchRefuser implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket server;
  private final int brokerPort;
  private final AtomicBoolean refused = new AtomicBoolean();

  FirstBatchRefuser(int port, int brokerPort) throws IOException {
    server = new ServerSocket(port, 16, LOOPBACK);
    this.brokerPort = brokerPort;
    Thread.startVirtualThread(this::accept);
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  boolean hasRefused() {
    return refused.get();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = server.accept();
        Thread.startVirtualThread(() -> relay(client));
      }
    } catch (IOException _) {
      // Closed.
    }
  }

  private void relay(Socket client) {
    try (client;
        var broker = new Socket(LOOPBACK, brokerPort)) {
      while (true) {
        byte[] request = read(client);
        ByteBuffer bytes = ByteBuffer.wrap(request);
        RequestHeader header = RequestHeader.parse(bytes);
        if (header.apiKey() == ApiKeys.PRODUCE && !refused.getAndSet(true)) {
          Thread.sleep(1000);
          write(client, refusal(header, bytes));
        } else {
          write(broker, request);
          write(client, read(broker));
        }
      }
    } catch (IOException | InterruptedException _) {
      // One side has hung up.
    }
  }

  private static byte[] refusal(RequestHeader header, ByteBuffer body) {
    var response =
        AbstractRequest.parseRequest(
                header.apiKey(), header.apiVersion(), new ByteBufferAccessor(body))
            .request
            .getErrorResponse(Errors.NOT_LEADER_OR_FOLLOWER.exception());
    var head = header.toResponseHeader();
    return Utils.toArray(
        RequestUtils.serialize(
            head.data(), head.headerVersion(), response.data(), header.apiVersion()));
  }

  private static byte[] read(Socket from) throws IOException {
    var in = new DataInputStream(from.getInputStream());
    return in.readNBytes(in.readInt());
  }

  private static void write(Socket to, byte[] message) throws IOException {
    to.getOutputStream()
        .write(ByteBuffer.allocate(4 + message.length).putInt(message.length).put(message).array());
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
