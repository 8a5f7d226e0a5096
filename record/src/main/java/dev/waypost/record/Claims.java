package dev.waypost.record;

import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Stream;

/// Makes the verdicts of a recomputation safe to log. A review's verdict lapses when its dossier
/// changes, but most devices have no dossier. So the owner first logs a claim on some devices, and
/// then reads their visits. Whatever may change a device's visits ends the claim on it, and a
/// verdict holds only while its claim does.
///
/// A shard has one claim at a time, among its notes. For the thread that applies entries.
public final class Claims {
  public static final String NOTE = "recomputing";

  /// @param token tells it from every other
  public record Claim(long token, String operator, List<String> devices) {
    public byte[] toBytes() {
      var out = new ByteWriter().i64(token).text(operator).varint(devices.size());
      devices.forEach(out::text);
      return out.toByteArray();
    }

    static Claim fromBytes(byte[] bytes) {
      var in = new ByteReader(bytes);
      return new Claim(in.i64(), in.text(), Stream.generate(in::text).limit(in.count()).toList());
    }
  }

  /// A verdict that was reached under the claim with this token.
  public record Offer(long token, ReviewVerdict verdict) {}

  private final NavigableMap<String, byte[]> notes;
  private final List<Offer> offers = new ArrayList<>();

  public Claims(NavigableMap<String, byte[]> notes) {
    this.notes = notes;
  }

  /// Ends the claim if it is an operator's.
  void dropOf(String operator) {
    notes.computeIfPresent(
        NOTE, (_, note) -> Claim.fromBytes(note).operator.equals(operator) ? null : note);
  }

  /// Takes one of an entry's offers, before [#follow].
  public void offer(Offer offer) {
    offers.add(offer);
  }

  /// Given an entry's alerts and the verdicts of its reviews, returns all its verdicts that hold.
  public List<ReviewVerdict> follow(
      AlertWriter alerts, List<ReviewVerdict> reviews, SlotRange slots) {
    byte[] note = notes.get(NOTE);
    if (note == null) {
      offers.clear();
      return reviews;
    }
    Claim claim = Claim.fromBytes(note);
    Set<String> held = new LinkedHashSet<>(claim.devices);
    held.removeIf(device -> !slots.contains(DeviceKey.slot(claim.operator, device)));
    for (AlertCursor group = alerts.cursor(); group.next(); ) {
      if (group.operator().equals(claim.operator)) {
        held.remove(group.device());
      }
    }
    for (ReviewVerdict review : reviews) {
      if (review.dossier.operator().equals(claim.operator)) {
        held.remove(review.dossier.device());
      }
    }
    List<ReviewVerdict> verdicts = new ArrayList<>(reviews);
    for (Offer offer : offers) {
      if (offer.token == claim.token && held.remove(offer.verdict.dossier.device())) {
        verdicts.add(offer.verdict);
      }
    }
    offers.clear();
    var rest = new Claim(claim.token, claim.operator, List.copyOf(held));
    notes.compute(NOTE, (_, _) -> held.isEmpty() ? null : rest.toBytes());
    return verdicts;
  }
}
