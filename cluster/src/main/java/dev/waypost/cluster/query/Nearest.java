package dev.waypost.cluster.query;

import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.query.NearestScan.Found;
import java.util.List;

/// Finds the devices nearest to a point. Any shard may have them all, so each gives its own
/// nearest.
public final class Nearest {
  record Question(String operator, int lonE7, int latE7, int limit) {}

  record Answer(List<Found> devices) {}

  private static final Method<Question, Answer> METHOD =
      new Method<>("nearest/1", Question.class, Answer.class);

  private final Scatter scatter;

  Nearest(Scatter scatter, ReadTurns turns) {
    this.scatter = scatter;
    scatter.serve(METHOD, turns, Question::operator, Nearest::answer);
  }

  /// What [#find] may take on this node's heap.
  public long heapBytes(int limit) {
    return ClusterQueries.BYTES_PER_VISIT * limit * scatter.shards().ranges().size();
  }

  /// The nearest first, and by id among equals.
  public List<Found> find(String operator, int lonE7, int latE7, int limit) {
    return scatter.all(METHOD, new Question(operator, lonE7, latE7, limit)).stream()
        .flatMap(answer -> answer.devices.stream())
        .sorted(Found.ORDER)
        .limit(limit)
        .toList();
  }

  private static Answer answer(Shard shard, Question q) {
    return new Answer(
        Scans.look(shard, engine -> engine.scanNearest(q.operator, q.lonE7, q.latE7, q.limit)));
  }
}
