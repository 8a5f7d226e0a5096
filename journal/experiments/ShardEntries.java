import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.model.*;
import java.io.*;

/// Writes the rows of one shard in twelve, or in -Dshards, as entries of 100 ms: WORKLOAD SCALE SECONDS FILE [ID-SUFFIX]
void main(String[] args) throws IOException {
  long millis = 1000 * Long.parseLong(args[2]);
  var plain = Scenario.of(Workload.valueOf(args[0]), 7, Double.parseDouble(args[1]), millis);
  String suffix = args.length > 4 ? args[4] : "";
  var scenario = new Scenario(plain.workload(), 7, plain.scale(), suffix, plain.timing(), plain.conditions());
  int shards = Integer.getInteger("shards", 12);
  var gateways = new Fleet(new Territory(scenario), new FleetSlice(shards / 4, shards, true), 64).gateways();
  try (var out = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(args[3])))) {
    for (long now = 100; now <= millis; now += 100) {
      var rows = new PositionWriter();
      for (Gateway gateway : gateways) {
        gateway.emit(now, 1_799_000_000_000L, rows);
      }
      out.writeInt(rows.size());
      out.write(rows.array(), 0, rows.size());
      if (now == millis) {
        var row = rows.cursor();
        for (int i = 0; i < 20 && row.next(); i++) {
          IO.println(row.length() + " " + row.toPosition());
        }
      }
    }
  }
}
