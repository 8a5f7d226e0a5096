package dev.waypost.record;

import dev.waypost.engine.SplitCensus;
import dev.waypost.engine.SplitCensus.Row;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.store.Visit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToIntFunction;

/// `ReviewCensus FILE` reads `SEED OPERATOR/DEVICE/ZONE` lines, and prints those visits after reviews
/// and in time. The zone may be `*`, and `-Dsound=true` leaves out the wild times.
final class ReviewCensus {
  public static void main(String[] args) throws Exception {
    for (String line : Files.readAllLines(Path.of(args[0]))) {
      String[] words = line.split("[ /]");
      String late = play(words, Row::second);
      String timely = play(words, Row::inTime);
      System.out.printf("%s %s %s %s |%s |%s%n", words[0], words[2], words[3], late.replace(" named", "").equals(timely.replace(" named", "")) ? "SAME" : "DIFFERS", late, timely);
    }
  }

  private static String play(String[] words, ToIntFunction<Row> when) throws Exception {
    long seed = Long.parseLong(words[0]);
    var shard = new LoneShard(CatalogWriter.inMemory(), Files.createTempDirectory("reviews"));
    if (words[1].equals("strict")) {
      shard.zones.configure(new dev.waypost.geo.zone.OperatorSettings("strict", true));
    }
    var rows = SplitCensus.rows(seed);
    var saves = SplitCensus.saves(seed);
    for (int second = 0; second < 1_500; second++) {
      int now = second;
      long millis = Town.START_MILLIS + 1_000L * now;
      shard.passUntil(millis);
      for (var save : saves) {
        if (save.second() == now && save.zone().operator().equals(words[1])) {
          shard.edit(save.zone());
        }
      }
      shard.deliver(
          rows.stream()
              .filter(r -> when.applyAsInt(r) == now && r.position().operator().equals(words[1]) && r.position().device().equals(words[2]))
              .map(r -> new Delivery(r.position(), millis))
              .toList());
    }
    shard.settle().settle().settle().settle();
    shard.checkFeed();
    StringBuilder out = new StringBuilder();
    for (Visit visit : shard.visits()) {
      if (words[3].equals("*") || visit.zone().equals(words[3])) {
        out.append(words[3].equals("*") ? " " + visit.zone() : "");
        out.append(" [" + (visit.enteredAtMillis() - Town.START_MILLIS) / 1_000 + "..");
        out.append(visit.exitedAtMillis() == null ? "" : (visit.exitedAtMillis() - Town.START_MILLIS) / 1_000 + "]");
      }
    }
    if (shard.reviews.containsKey(Reviewer.Outcome.GIVEN_UP)) {
      out.append(" named");
    }
    return out.toString();
  }
}
