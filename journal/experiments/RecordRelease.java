package dev.waypost.engine;

import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.util.zip.GZIPOutputStream;

/// Wrote engine/src/test/resources/release-*.bin.gz. Compile it with the engine's test classes
/// Recital, Story, Replica and Trip against that release's waypost.jar, and name the file and the number of seeds.
public class RecordRelease {
  public static void main(String[] args) throws Exception {
    try (var out = new DataOutputStream(new GZIPOutputStream(new FileOutputStream(args[0])))) {
      long total = 0;
      for (int seed = 0; seed < Integer.parseInt(args[1]); seed++) {
        Recital recital = new Recital(seed);
        Replica replica = recital.replica();
        recital.play(replica, 0, recital.checkpointTick(), tick -> tick);
        byte[] checkpoint = Replica.bytes(replica.engine.capture());
        recital.play(replica, recital.checkpointTick(), Recital.TICKS, tick -> tick);
        out.writeInt(replica.log.alerts());
        out.writeInt(dev.waypost.model.Checksums.of(replica.log.array(), 0, replica.log.size()));
        out.writeLong(replica.engine.digest());
        out.writeInt(checkpoint.length);
        out.write(checkpoint);
        total += replica.log.alerts();
      }
      System.out.println(total + " alerts");
    }
  }
}
