package dev.waypost.legacy;

import dev.waypost.model.Alert;
import dev.waypost.model.Checksums;
import dev.waypost.model.Rules;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.util.zip.GZIPOutputStream;

/// Wrote engine-legacy/src/test/resources/release-0.5.0.bin.gz. Compile it with the test classes
/// Recital, Replica, Story, Storm and Surround against that release's waypost.jar and AssertJ, and
/// name the file and the number of seeds.
public class RecordRules {
  public static void main(String[] args) throws Exception {
    try (var out = new DataOutputStream(new GZIPOutputStream(new FileOutputStream(args[0])))) {
      for (int seed = 0; seed < Integer.parseInt(args[1]); seed++) {
        Recital recital = new Recital(seed);
        Replica replica = new Replica(recital).play(recital.checkpointTick(), Rules.CURRENT);
        byte[] checkpoint = replica.checkpoint();
        replica.play(Recital.TICKS, Rules.CURRENT);
        out.writeInt(replica.log.alerts());
        out.writeInt(Checksums.of(replica.log.array(), 0, replica.log.size()));
        out.writeLong(replica.engine.digest());
        out.writeInt(checkpoint.length);
        out.write(checkpoint);
        out.writeInt(replica.surround.checksum());
        if (recital.hasStorm()) {
          System.out.printf(
              "seed %d: %d alerts, %d late, %d late stretches, %d look-ups, %d bytes of state%n",
              seed,
              replica.log.alerts(),
              replica.log.cursor().drain().stream().filter(each -> each.has(Alert.LATE)).count(),
              replica.surround.lateStretches,
              replica.surround.lookUps,
              checkpoint.length);
        }
      }
    }
  }
}
