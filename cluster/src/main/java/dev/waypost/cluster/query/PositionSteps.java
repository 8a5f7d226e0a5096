package dev.waypost.cluster.query;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.PositionArchive.Place;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// A shard's part in a [Walk] through saved positions.
final class PositionSteps {
  static final Method<Walk.Question, Rows> METHOD =
      new Method<>("positions/1", Walk.Question.class, Rows.class);

  /// Rows with the longest ids make a step of this many fit a reply.
  private static final int MAX_ROWS = 50_000;

  record Rows(byte[] rows, int count, Walk.@Nullable Leg rest) implements Walk.Step {}

  private PositionSteps() {}

  static Rows answer(Shard shard, Walk.Question question) throws IOException {
    SlotRange slots = question.slotsAt(shard);
    var in = new ByteReader(question.place());
    Place from =
        in.hasMore()
            ? new Place(in.varint(), in.text(), in.varint(), in.count(), in.hasMore() && in.bool())
            : Place.START;
    PositionArchive.Page page =
        shard
            .history()
            .positions()
            .read(question.selection(), slots, from, Math.min(question.limit(), MAX_ROWS));
    @Nullable Place next = page.next();
    return new Rows(
        page.rows(),
        page.count(),
        next == null
            ? null
            : new Walk.Leg(
                slots,
                new ByteWriter()
                    .varint(next.afterStamp())
                    .text(next.operator())
                    .varint(next.rank())
                    .varint(next.rows())
                    .bool(next.last())
                    .toByteArray()));
  }
}
