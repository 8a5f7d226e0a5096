package dev.waypost.record;

import static dev.waypost.record.Van.*;
import dev.waypost.model.Position;
import java.nio.file.*;
import java.util.*;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The grid of `journal/what-reviews-name.md`. Copy it among the tests of `record` to run it.
class StragglersAtSteps {
  @TempDir Path folder;
  @Test
  void grid() throws Exception {
    Map<String,Integer> tally = new TreeMap<>();
    int n = 0;
    for (boolean seq : new boolean[] {true, false})
    for (boolean live : new boolean[] {true, false})
    for (int every : new int[] {2_000, 5_000, 60_000})
    for (long step : new long[] {-150_500, -3_600_500, 3_600_500, 0})
    for (int at : new int[] {70, 78, 80, 81, 83, 90})
    for (int missing : new int[] {1, 3}) {
      List<Position> rows = trip(160, 20, 40, 80, 120);
      List<Delivery> all = new ArrayList<>(), timely = new ArrayList<>();
      List<Position> late = new ArrayList<>();
      for (int i = 0; i < rows.size(); i++) {
        long t = minute(0) + (long) i * every;
        long given = i < at ? t : step == 0 ? (seq && i < at + 8 ? minute(0) + (long) at * every : t) : t + step;
        var d = new Delivery(Story.copy(rows.get(i), seq ? i + 1 : Position.ABSENT, given), live ? t + 150 : minute(5000) + i * 20);
        all.add(d);
        if (i >= 80 && i < 80 + missing) late.add(d.position()); else timely.add(d);
      }
      Van a = new Van(Files.createDirectory(folder.resolve("a" + n))), b = new Van(Files.createDirectory(folder.resolve("b" + n++)));
      a.shard.edit(DOCK); b.shard.edit(DOCK);
      a.shard.deliver(timely).settle().send(late).settle();
      b.shard.deliver(all).settle();
      var x = a.shard.visits().stream().map(Trial::times).toList();
      var y = b.shard.visits().stream().map(Trial::times).toList();
      var named = Unjudged.since(a.shard.record.notes, null, 0);
      int lateCount = a.shard.betweenEntries(m -> m.engine().device(Town.OPERATOR, Story.DEVICE).orElseThrow().late());
      String k = (x.equals(y) ? "right" : "WRONG") + (named.isEmpty() ? " unnamed" : " named") + " seq=" + seq + " live=" + live + " late0=" + (lateCount == 0) + " gaveUp=" + a.shard.reviews.containsKey(Reviewer.Outcome.GIVEN_UP);
      tally.merge(k, 1, Integer::sum);
      if (!x.equals(y) && named.isEmpty()) System.out.println("" + k + " every=" + every + " step=" + step + " at=" + at + " missing=" + missing + " " + x + " twin " + y + " " + a.shard.reviews + "\n" + a.shard.verdicts.stream().map(v -> "   " + v.dossier.need() + " " + (v.dossier.fromMillis()-minute(0)) + ".." + (v.dossier.toMillis()-minute(0)) + " c" + v.corrections + " " + v.unjudged).collect(java.util.stream.Collectors.joining("\n")) + "\n   late times " + late.stream().map(r -> r.timeMillis() - minute(0)).toList());
    }
    tally.forEach((k, v) -> System.out.println("" + v + " " + k));
  }
}
