package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.Visit;
import java.util.List;
import java.util.stream.Stream;

/// What a recomputation finds with the input that reviews have had: every live position, no import,
/// and each revision only from when it was saved. It tells which changes are the job's own.
///
/// @param judgesOtherwise whether a run of this sound track lacks some of what the live engine had,
///   or has newer rules, so that it takes a [Merge]
/// @param backlogs round the overtaken positions whose reviews are not known to have succeeded
record ReviewedRun(List<Visit> visits, boolean judgesOtherwise, List<Merge.Period> backlogs) {
  void writeTo(ByteWriter out) {
    TrueVisits.write(visits, out);
    out.bool(judgesOtherwise).varint(backlogs.size());
    backlogs.forEach(period -> out.i64(period.fromMillis()).i64(period.toMillis()));
  }

  static ReviewedRun readFrom(String device, ByteReader in) {
    return new ReviewedRun(
        TrueVisits.readVisits(device, in),
        in.bool(),
        Stream.generate(() -> new Merge.Period(in.i64(), in.i64())).limit(in.count()).toList());
  }
}
