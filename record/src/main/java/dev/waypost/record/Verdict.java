package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.Correction;
import java.util.List;

/// What a [Review] has found for one device. It is passed over if the device's dossier has changed
/// since, so logging one twice, or after a change of owner, does no harm.
public final class Verdict {
  /// The dossier as it is to be, but with the stamp that the review saw.
  final Dossier dossier;

  /// The groups of [Correction]s for the alert log.
  final byte[] groups;

  final int corrections;

  private Verdict(Dossier dossier, byte[] groups, int corrections) {
    this.dossier = dossier;
    this.groups = groups;
    this.corrections = corrections;
  }

  static Verdict of(Dossier dossier, List<Correction> corrections) {
    var groups = new ByteWriter();
    corrections.forEach(correction -> correction.writeTo(groups));
    return new Verdict(dossier, groups.toByteArray(), corrections.size());
  }

  /// How many versions of visits it publishes.
  public int corrections() {
    return corrections;
  }

  public void writeTo(ByteWriter out) {
    out.blob(dossier.toBytes()).blob(groups).varint(corrections);
  }

  public static Verdict readFrom(ByteReader in) {
    return new Verdict(Dossier.fromBytes(in.blob()), in.blob(), in.count());
  }
}
