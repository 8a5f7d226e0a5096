package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.Json;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// The versions that the control group has passed over: some for each term, before the first change
/// in it. Replicas that go on after a disk went back take a far later term, so their views outrank
/// every view that they lack, and a node that holds such a one finds its version in a gap.
///
/// @param term the last that has been counted
record VersionGaps(long term, List<Gap> gaps) {
  static final Table<VersionGaps> TABLE = new Table<>("gaps", VersionGaps.class);

  private static final String KEY = "control";
  private static final int MOST_GAPS = 256;

  /// Terms that are taken from the time of day rise by ten a second, so this allows for a thousand
  /// changes a second.
  private static final long VERSIONS_A_TERM = 100;

  /// No version lies between these two.
  record Gap(long after, long before) {}

  static VersionGaps in(ControlView view) {
    return view.get(TABLE, KEY).orElse(new VersionGaps(0, List.of()));
  }

  /// The view from which a term goes on.
  static ControlView enter(long term, ControlView view) {
    VersionGaps known = in(view);
    if (term <= known.term) {
      return view;
    }
    long next = view.version() + (term - known.term) * VERSIONS_A_TERM;
    List<Gap> gaps =
        Stream.concat(known.gaps.stream(), Stream.of(new Gap(view.version(), next)))
            .skip(Math.max(0, known.gaps.size() + 1 - MOST_GAPS))
            .toList();
    Row row = new Row(TABLE.name(), KEY, next, Json.toTree(new VersionGaps(term, gaps)));
    return view.with(new Delta(view.version(), next, List.of(row)));
  }

  Optional<Gap> around(long version) {
    return gaps.stream().filter(gap -> gap.after < version && version < gap.before).findAny();
  }
}
