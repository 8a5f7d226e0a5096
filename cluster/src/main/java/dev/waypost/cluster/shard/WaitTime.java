package dev.waypost.cluster.shard;

import dev.waypost.engine.tick.Delay;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/// What one entry tells the engine about waits. See [dev.waypost.engine.tick.Tick].
public record WaitTime(long elapsedMillis, Map<String, Delay> delays, Set<String> backlogPaused) {
  /// With another length. An operator that stood for some of it runs no longer than it did.
  WaitTime lasting(long millis) {
    Map<String, Delay> all = new HashMap<>(delays);
    all.replaceAll(
        (_, delay) ->
            delay.stoodMillis() == 0
                ? delay
                : new Delay(
                    Math.clamp(delay.stoodMillis() + millis - elapsedMillis, 0, millis),
                    delay.lagMillis(),
                    delay.leadMillis()));
    return new WaitTime(millis, all, backlogPaused);
  }

  void writeTo(ByteWriter out) {
    out.varint(elapsedMillis).varint(delays.size());
    delays.forEach((operator, delay) -> delay.writeTo(out.text(operator)));
    out.varint(backlogPaused.size());
    backlogPaused.forEach(out::text);
  }

  static WaitTime readFrom(ByteReader in) {
    long elapsedMillis = in.varint();
    Map<String, Delay> delays = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      delays.put(in.text(), Delay.readFrom(in));
    }
    return new WaitTime(
        elapsedMillis, delays, Set.copyOf(Stream.generate(in::text).limit(in.count()).toList()));
  }
}
