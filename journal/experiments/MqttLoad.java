import java.io.*;
import java.net.*;
import java.util.concurrent.atomic.LongAdder;

/// Publishes one position a message at QoS 1, as a broker's bridges do: PORT KEY CONNECTIONS MESSAGES-A-SECOND SECONDS
void main(String[] args) throws Exception {
  int connections = Integer.parseInt(args[2]);
  int each = Integer.parseInt(args[3]) / connections / 50;
  var acknowledged = new LongAdder();
  for (int c = 0; c < connections; c++) {
    int number = c;
    var socket = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0]));
    var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
    var connect = new ByteArrayOutputStream();
    var body = new DataOutputStream(connect);
    body.writeUTF("MQTT");
    body.write(new byte[] {4, (byte) 0xc2, 0, 60});
    body.writeUTF("bridge-" + c);
    body.writeUTF("bridge");
    body.writeUTF(args[1]);
    packet(out, 0x10, connect);
    out.flush();
    socket.getInputStream().readNBytes(4);
    Thread.ofPlatform().daemon().start(() -> {
      try {
        byte[] buffer = new byte[1 << 16];
        for (int n; (n = socket.getInputStream().read(buffer)) > 0; ) acknowledged.add(n);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    Thread.ofPlatform().daemon().start(() -> {
      try {
        long start = System.currentTimeMillis();
        for (long round = 0, sent = 0; ; round++) {
          Thread.sleep(Math.max(0, start + 20 * round - System.currentTimeMillis()));
          for (int i = 0; i < each; i++, sent++) {
            long device = sent % (250L * each);
            connect.reset();
            body.writeUTF("fleet/positions/v" + number + "-" + device);
            body.writeShort((int) (sent % 65535) + 1);
            body.writeBytes("{\"seq\":" + (1 + sent / (250L * each)) + ",\"time\":" + (start + 20 * round) + ",\"lat\":52." + (100000 + device) + ",\"lon\":21.0" + (10000 + round / 250 * 7) + ",\"accuracy_m\":5}");
            packet(out, 0x32, connect);
          }
          out.flush();
        }
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException(e);
      }
    });
  }
  for (int second = 10; second <= Integer.parseInt(args[4]); second += 10) {
    Thread.sleep(10_000);
    IO.println(second + " s: " + acknowledged.sumThenReset() / 40 + " acknowledged a second");
  }
}

void packet(DataOutputStream out, int type, ByteArrayOutputStream body) throws IOException {
  out.write(type);
  int length = body.size();
  for (; length > 127; length >>= 7) out.write(length & 127 | 128);
  out.write(length);
  body.writeTo(out);
}
