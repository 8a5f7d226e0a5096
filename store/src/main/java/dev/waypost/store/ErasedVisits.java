package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Finds the closed visits that an erasure takes, while they can still be read. A device may have
/// millions, so they come a page at a time.
public final class ErasedVisits {
  /// @param version that of its removal in the feed of changes, or 0 if it has had one already
  public record Removal(String episode, int version) {}

  /// The visits that were first closed between two places in the log.
  ///
  /// @param next null if no more follow
  /// @param episodes those whose alerts are not all known by their times
  /// @param sparedMillis the starts and ends of those that a correction had taken out of the period
  public record Page(
      AlertPlace from,
      @Nullable AlertPlace next,
      List<Removal> visits,
      List<String> episodes,
      List<Long> sparedMillis) {
    private static final int HAS_NEXT = 1;
    private static final int HAS_SPARED = 2;

    public void writeTo(ByteWriter out) {
      from.writeTo(out);
      out.u8((next == null ? 0 : HAS_NEXT) | (sparedMillis.isEmpty() ? 0 : HAS_SPARED));
      if (next != null) {
        next.writeTo(out);
      }
      out.varint(visits.size());
      visits.forEach(visit -> out.text(visit.episode).varint(visit.version));
      out.varint(episodes.size());
      episodes.forEach(out::text);
      if (!sparedMillis.isEmpty()) {
        out.varint(sparedMillis.size());
        sparedMillis.forEach(out::signed);
      }
    }

    public static Page readFrom(ByteReader in) {
      AlertPlace from = AlertPlace.readFrom(in);
      int parts = in.u8();
      return new Page(
          from,
          (parts & HAS_NEXT) != 0 ? AlertPlace.readFrom(in) : null,
          Stream.generate(() -> new Removal(in.text(), in.count())).limit(in.count()).toList(),
          Stream.generate(in::text).limit(in.count()).toList(),
          Stream.generate(in::signed).limit((parts & HAS_SPARED) != 0 ? in.count() : 0).toList());
    }
  }

  private record Found(
      AlertPlace place, Removal removal, boolean needsEpisode, List<Long> sparedMillis) {}

  /// A version that is later than any that a lost object may have held.
  private static final int AFTER_LOST_VERSIONS = 1_000_000;

  private ErasedVisits() {}

  /// One or more pages of the visits of which any version overlaps the period.
  ///
  /// The first call names every visit's episode, since a clock that was set during a stay can leave
  /// its enter anywhere. Later ones spare those of plain visits within the period.
  ///
  /// @param open the episodes of the device's stays that are going on
  public static List<Page> of(
      Erased.Logged erasure,
      VisitLog log,
      Set<String> open,
      LostExits.Witness witness,
      AlertPlace from,
      int pageSize,
      int mostPages)
      throws IOException {
    Erasure order = erasure.order();
    int most = pageSize * mostPages;
    List<Found> found = new ArrayList<>();
    log.scanAsOf(
        Selection.of(order.operator())
            .withDevice(order.device())
            .between(order.fromMillis(), order.toMillis()),
        from,
        erasure.stamp() - 1,
        (newest, place) -> {
          if (erasure.coversAt(newest.firstMillis(), newest.lastMillis(), place.stamp())) {
            found.add(
                new Found(
                    place,
                    removalOf(newest),
                    from.equals(AlertPlace.START) || !isPlainlyWithin(newest, order),
                    sparedMillisOf(newest, erasure, place)));
          }
          return found.size() <= most;
        });
    List<Page> pages = new ArrayList<>();
    for (AlertPlace at = from;
        at != null && pages.size() < mostPages;
        at = pages.getLast().next()) {
      int end = Math.min((pages.size() + 1) * pageSize, found.size());
      List<Found> some = new ArrayList<>(found.subList(pages.size() * pageSize, end));
      if (at.equals(AlertPlace.START)) {
        for (String episode : LostExits.before(order, open, log, witness)) {
          some.add(new Found(at, new Removal(episode, AFTER_LOST_VERSIONS), true, List.of()));
        }
      }
      pages.add(
          new Page(
              at,
              end < found.size() ? found.get(end).place : null,
              some.stream().map(Found::removal).toList(),
              some.stream().filter(Found::needsEpisode).map(each -> each.removal.episode).toList(),
              some.stream().flatMap(each -> each.sparedMillis.stream()).toList()));
    }
    return pages;
  }

  private static Removal removalOf(Correction newest) {
    Visit visit = newest.visit();
    return new Removal(
        visit.episode(), newest.kind() == Correction.Kind.STANDS ? visit.version() + 1 : 0);
  }

  private static List<Long> sparedMillisOf(
      Correction newest, Erased.Logged erasure, AlertPlace place) {
    Visit visit = newest.visit();
    return newest.kind() != Correction.Kind.STANDS
            || erasure.coversAt(visit.enteredAtMillis(), visit.endMillis(), place.stamp())
        ? List.of()
        : List.of(visit.enteredAtMillis(), visit.endMillis());
  }

  private static boolean isPlainlyWithin(Correction newest, Erasure order) {
    return !newest.visit().amended()
        && newest.visit().version() == 1
        && newest.firstMillis() >= order.fromMillis()
        && newest.lastMillis() < order.toMillis();
  }
}
