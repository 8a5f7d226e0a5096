package dev.waypost.engine;

import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.model.AlertWriter;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/// An engine of the rules from version 4 on. It is one [Engine], or is made of several that each
/// have some of the slots.
public interface CurrentEngine extends ShardEngine {
  /// In the order of their slots. They are good until the next tick has been applied, and must get
  /// no ticks of their own. For any thread.
  List<Engine> slices();

  /// The one of them that a device is in, or would be.
  Engine sliceOf(String operator, String device);

  /// Notes whose positions were refused, or met an outage, up to the end of a tick, before that is
  /// applied.
  void noteRefusals(Set<String> operators, Tick next);

  /// The first half of going over to the catalog's next generation. Its results are taken as those
  /// of a tick are, and [#moveTo] must follow before any other.
  ///
  /// @param survivors of a generation that has ended
  void prepareMove(Survivors survivors, AlertWriter out);

  /// The engine that goes on in the next generation. This one is of no more use.
  CurrentEngine moveTo(ZoneCatalog next, Survivors survivors) throws IOException;
}
