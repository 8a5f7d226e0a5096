import dev.waypost.formats.position.*;
import dev.waypost.model.*;
import dev.waypost.server.message.MessageReader;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/// The CPU and garbage of reading a position from text, on a file of ShardEntries. See ../one-position-a-message.md.
public class MessageCost {
  interface Step {
    void run() throws IOException;
  }

  static final Map<String, List<double[]>> COSTS = new LinkedHashMap<>();
  static final int ROWS = 100_000;

  static void time(String name, Step step) throws IOException {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    long nanos = threads.getCurrentThreadCpuTime();
    step.run();
    COSTS.computeIfAbsent(name, _ -> new ArrayList<>()).add(new double[] {
      (threads.getCurrentThreadCpuTime() - nanos) / (double) ROWS, (threads.getCurrentThreadAllocatedBytes() - bytes) / (double) ROWS});
  }

  public static void main(String[] args) throws IOException {
    List<byte[]> messages = new ArrayList<>();
    List<byte[]> owntracks = new ArrayList<>();
    List<String> devices = new ArrayList<>();
    try (var in = new DataInputStream(new FileInputStream(args[0]))) {
      while (messages.size() < ROWS) {
        for (var row = PositionCursor.over(in.readNBytes(in.readInt())); messages.size() < ROWS && row.next(); ) {
          var text = new ByteArrayOutputStream();
          try (var json = PositionJson.generator(text)) {
            PositionJson.write(row.toPosition(), json);
          }
          messages.add(text.toByteArray());
          devices.add(row.device());
          owntracks.add("{\"_type\":\"location\",\"acc\":5,\"batt\":80,\"lat\":%.6f,\"lon\":%.6f,\"tid\":\"ab\",\"tst\":%d,\"vel\":40}"
              .formatted(row.latE7() / 1e7, row.lonE7() / 1e7, row.timeMillis() / 1000).getBytes());
        }
      }
    }
    List<byte[]> bodies = new ArrayList<>();
    for (int i = 0; i < ROWS; i += 1000) {
      var body = new ByteWriter();
      messages.subList(i, i + 1000).forEach(line -> body.raw(line).u8('\n'));
      bodies.add(body.toByteArray());
    }
    System.out.println(new String(messages.getFirst()));
    PositionOptions options = PositionOptions.actingFor(null);
    var out = new PositionWriter();
    for (int pass = 0; pass < 25; pass++) {
      time("message", () -> {
        for (int i = 0; i < ROWS; i++) {
          out.clear();
          new MessageReader(messages.get(i), options.withDevice(devices.get(i)), cause -> { throw new AssertionError(cause); }).readAll(out);
        }
      });
      time("request", () -> {
        for (byte[] message : messages) {
          out.clear();
          PositionReader.readMessage(message, PositionOptions.actingFor(null), out, row -> { throw new AssertionError(row); });
        }
      });
      time("owntracks", () -> {
        for (int i = 0; i < ROWS; i++) {
          out.clear();
          new MessageReader(owntracks.get(i), options.withDevice(devices.get(i)), cause -> { throw new AssertionError(cause); }).readAll(out);
        }
      });
      time("ndjson", () -> {
        for (byte[] body : bodies) {
          out.clear();
          try (var reader = PositionReader.open(body, options, row -> { throw new AssertionError(row); })) {
            reader.fill(out, Integer.MAX_VALUE);
          }
        }
      });
    }
    COSTS.forEach((name, all) -> {
      all.sort(Comparator.comparingDouble(cost -> cost[0]));
      double[] median = all.get(all.size() / 2);
      System.out.printf("%-10s least %6.0f ns  median %6.0f ns  %6.0f B%n", name, all.getFirst()[0], median[0], median[1]);
    });
  }
}
