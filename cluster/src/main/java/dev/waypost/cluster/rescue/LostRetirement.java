package dev.waypost.cluster.rescue;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.PositionCursor;
import java.io.IOException;

/// Has a shard retire a device whose retirement was dropped, unless it has been heard since.
final class LostRetirement {
  static final String ORDER = "lost-retirement/1";

  private LostRetirement() {}

  static byte[] order(PositionCursor retirement) {
    var out = new ByteWriter().text(retirement.operator()).text(retirement.device());
    return out.varint(retirement.loggedAtMillis()).toByteArray();
  }

  static byte[] obey(Shard shard, byte[] order) throws IOException {
    var in = new ByteReader(order);
    String operator = in.text();
    String device = in.text();
    long millis = in.varint();
    boolean isUnheard =
        shard
            .history()
            .positions()
            .forEachSince(
                operator,
                device,
                millis * 1000,
                row -> row.event() != ClusterEvent.NONE || row.receivedAtMillis() <= millis);
    if (isUnheard && shard.withEngine(engine -> engine.queries().has(operator, device))) {
      Peers.await(shard.retire(operator, device));
    }
    return new byte[0];
  }
}
