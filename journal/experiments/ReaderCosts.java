import de.siegmar.fastcsv.reader.CsvReader;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;

/// CPU per row of the position readers, and of FastCSV with the JDK's number parsers.
///
/// java -cp waypost.jar:fastcsv-4.4.0.jar ReaderCosts.java positions.csv
///
/// The file is the `day` one of `comparisons/`: operator,device,seq,time,lat,lon.
public class ReaderCosts {
  public static void main(String[] args) throws Exception {
    List<String> lines = Files.lines(Path.of(args[0])).limit(500_001).toList();
    byte[] csv = String.join("\n", lines).getBytes();
    String form = "{\"operator\":\"%s\",\"device\":\"%s\",\"seq\":%s,\"time\":%s,\"lat\":%s,\"lon\":%s}";
    List<String> objects = lines.stream().skip(1).map(l -> form.formatted((Object[]) l.split(","))).toList();
    byte[] ndjson = String.join("\n", objects).getBytes();
    List<byte[]> messages = objects.stream().map(String::getBytes).toList();

    time("CSV", () -> ours(csv));
    time("CSV by FastCSV", () -> fastCsv(csv));
    time("NDJSON", () -> ours(ndjson));
    time("one row a message", () -> {
      var out = new PositionWriter();
      for (byte[] message : messages) {
        out.clear();
        PositionReader.readMessage(message, PositionOptions.DEFAULT, out, _ -> {});
      }
      return (long) messages.size();
    });

    byte[] stray = (lines.get(0) + "\n\"" + String.join("\n", lines.subList(1, 1001))).getBytes();
    System.out.println("Rows of 1,000 kept after a stray quote: ours " + ours(stray) + ", FastCSV " + fastCsv(stray));
  }

  static long ours(byte[] bytes) throws Exception {
    var out = new PositionWriter();
    long rows = 0;
    try (var reader = PositionReader.open(new ByteArrayInputStream(bytes), PositionOptions.DEFAULT, _ -> {})) {
      for (; reader.fill(out, 1 << 18); out.clear()) {
        rows += out.rows();
      }
    }
    return rows;
  }

  static long fastCsv(byte[] bytes) {
    var out = new PositionWriter();
    long rows = 0;
    try {
      for (var r : CsvReader.builder().ofCsvRecord(new ByteArrayInputStream(bytes))) {
        if (r.getStartingLineNumber() > 1 && r.getFieldCount() == 6) {
          out.clear();
          out.add(Position.of(r.getField(0), r.getField(1), Long.parseLong(r.getField(2)), Long.parseLong(r.getField(3)),
              Double.parseDouble(r.getField(4)), Double.parseDouble(r.getField(5))));
          rows++;
        }
      }
    } catch (RuntimeException e) {
      System.out.println("FastCSV stopped: " + e);
    }
    return rows;
  }

  static void time(String name, Callable<Long> job) throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    double best = Double.MAX_VALUE;
    for (int i = 0; i < 8; i++) {
      long start = threads.getCurrentThreadCpuTime();
      long rows = job.call();
      best = Math.min(best, (threads.getCurrentThreadCpuTime() - start) / (double) rows);
    }
    System.out.printf("%s: %.0f ns a row%n", name, best);
  }
}
