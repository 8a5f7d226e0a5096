import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/// Puts 2 ms of round trip between nodes, for a kernel without netem. Start each node with
/// `--listen 127.0.0.1:P --advertise 127.0.0.2:P`, and run `java Delay.java P...`.
public class Delay {
  record Piece(long dueNanos, byte[] bytes) {}

  interface Task {
    void run() throws Exception;
  }

  public static void main(String[] ports) {
    for (String port : ports) {
      for (int offset = 0; offset < 3; offset++) {
        int number = Integer.parseInt(port) + offset;
        long delayNanos = offset == 2 ? 1_000_000 : 0;
        start(() -> serve(number, delayNanos));
      }
    }
  }

  static void serve(int port, long delayNanos) throws Exception {
    var server = new ServerSocket(port, 512, InetAddress.getByName("127.0.0.2"));
    while (true) {
      Socket from = server.accept();
      start(
          () -> {
            try (from;
                Socket to = new Socket("127.0.0.1", port)) {
              start(() -> pipe(to, from, delayNanos));
              pipe(from, to, delayNanos);
            }
          });
    }
  }

  static void pipe(Socket from, Socket to, long delayNanos) throws Exception {
    to.setTcpNoDelay(true);
    var pieces = new LinkedBlockingQueue<Piece>();
    start(
        () -> {
          while (true) {
            Piece piece = pieces.take();
            LockSupport.parkNanos(piece.dueNanos() - System.nanoTime());
            to.getOutputStream().write(piece.bytes());
          }
        });
    byte[] buffer = new byte[256 << 10];
    for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
      pieces.put(new Piece(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, count)));
    }
  }

  static void start(Task task) {
    new Thread(
            () -> {
              try {
                task.run();
              } catch (Exception e) {
                System.err.println(e);
              }
            })
        .start();
  }
}
