package dev.waypost.cluster.control;

import dev.waypost.model.Rules;
import java.util.Collection;

/// The newest version of the rules and formats that every member has been seen to know. Until it
/// rises, nothing is logged or stored that the release before could not read, or would judge
/// differently. It never falls.
public final class Level {
  /// That of release 0.2.0, which neither reports a level nor records one.
  private static final int UNSTATED = Rules.V2.number();

  private static final Table<Integer> TABLE = new Table<>("level", Integer.class);
  private static final String KEY = "cluster";

  /// That of the oldest release that can run beside this one.
  private static final int OLDEST_PEER = Rules.V6.number();

  /// This release's own.
  public static final int KNOWN = Rules.CURRENT.number();

  private Level() {}

  public static int of(ControlView view) {
    return view.get(TABLE, KEY).orElse(UNSTATED);
  }

  /// Whether a member may still run a release that cannot run beside this one.
  public static boolean mayHaveTooOldMembers(ControlView view) {
    return of(view) < OLDEST_PEER;
  }

  /// Whether a node that states this level, or 0 for none, cannot read what the cluster logs.
  public static boolean isTooOld(int stated, ControlView view) {
    return stated < Math.max(of(view), OLDEST_PEER);
  }

  /// The rules for new entries.
  public static Rules rules(ControlView view) {
    return Rules.of(Math.clamp(of(view), OLDEST_PEER, KNOWN));
  }

  /// A new cluster has no older members.
  public static void found(Change change) {
    change.put(TABLE, KEY, KNOWN);
  }

  /// The change that raises the level as far as the members allow, which may be empty.
  ///
  /// @param reported each member's own level, or 0 for one that states none or does not answer
  public static Change raise(ControlView view, Collection<Integer> reported) {
    int common = reported.stream().min(Integer::compare).orElse(0);
    return common > of(view)
        ? new Change().ifUnchanged(view, TABLE, KEY).put(TABLE, KEY, common)
        : new Change();
  }
}
