package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Selection;
import dev.waypost.store.SlotPiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/// The devices whose visits a recomputation would change, by slot. Safe for any thread.
public final class Proposals implements AutoCloseable {
  /// @param reachedMillis see [TrueVisits.Comparison#reachedMillis]
  record Proposal(
      TrueVisits truth, List<Difference> differences, Omissions omissions, long reachedMillis) {
    /// Whether a later comparison leaves out some of what the first one judged.
    boolean isCutShortIn(TrueVisits.Comparison later) {
      return later.reachedMillis < reachedMillis || !omissions.named().containsAll(later.unjudged);
    }
  }

  /// @param nextSlot where the next page begins, or the end of the slots
  public record Page(List<Difference> differences, int nextSlot) {}

  private final SlotPiles piles;

  Proposals(SlotPiles piles) {
    this.piles = piles;
  }

  void add(int slot, Proposal proposal) throws IOException {
    var out = new ByteWriter();
    proposal.truth.writeTo(out);
    out.varint(proposal.differences.size());
    proposal.differences.forEach(difference -> difference.writeTo(out));
    proposal.omissions.writeTo(out);
    piles.add(slot, out.i64(proposal.reachedMillis));
  }

  int nextSlot(int slot) {
    return piles.next(slot);
  }

  List<Proposal> at(int slot) throws IOException {
    List<Proposal> proposals = new ArrayList<>();
    for (ByteReader in = piles.read(slot); in.hasMore(); ) {
      TrueVisits truth = TrueVisits.readFrom(in);
      var differences = Stream.generate(() -> Difference.readFrom(truth.device(), in));
      proposals.add(
          new Proposal(
              truth, differences.limit(in.count()).toList(), Omissions.readFrom(in), in.i64()));
    }
    return proposals;
  }

  /// Up to `limit` differences that the selection picks, by slot and episode. In the first slot
  /// they begin after `afterEpisode`.
  public Page read(Selection selection, SlotRange slots, String afterEpisode, int limit)
      throws IOException {
    List<Difference> page = new ArrayList<>();
    for (int slot = nextSlot(slots.from()); slot < slots.to(); slot = nextSlot(slot + 1)) {
      String after = slot == slots.from() ? afterEpisode : "";
      at(slot).stream()
          .flatMap(proposal -> proposal.differences.stream())
          .filter(each -> selection.picks(each.visit()) && each.visit().overlaps(selection))
          .filter(each -> each.visit().episode().compareTo(after) > 0)
          .sorted(Comparator.comparing(each -> each.visit().episode()))
          .limit((long) limit - page.size())
          .forEach(page::add);
      if (page.size() == limit) {
        return new Page(page, slot);
      }
    }
    return new Page(page, slots.to());
  }

  @Override
  public void close() throws IOException {
    piles.close();
  }
}
