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
