package dev.waypost.cluster.delay;

import static dev.waypost.cluster.delay.Holdup.PROMPT;
import static dev.waypost.engine.tick.Tick.EVERYONE;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.model.Causes;
import dev.waypost.model.Columns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Brings each node's holdups to every shard, and makes a holdup of whatever it cannot vouch for.
///
/// A sender's requests mix devices of all shards, so positions for a healthy shard can be stuck
/// behind others, at any node. News is told to the [Neighbourhood] at once. But to hear no news
/// proves nothing, so each node also keeps asking its neighbours for all that they know. An answer
/// that is overdue counts as an outage, and one that was slow as a delay. The same goes for this
/// node's own look at its requests. Neighbours pass those doubts on like any other holdup.
///
/// Thread-safe, and never blocks.
public final class Gossip {
  /// Longer than the waits for a small gap and for an edit. Longer waits can spare a second.
  private static final Duration STIRRED = Duration.ofSeconds(12);

  /// The way to other nodes. No method blocks.
  public interface Calls {
    /// Has that node [#hear] it, if all goes well.
    void tell(NodeId node, Word word);

    /// Gives that node's [#answer], or fails with a [PeerException].
    CompletableFuture<Word> ask(NodeId node);
  }

  private record Neighbours(long version, List<NodeId> nodes) {}

  private final NodeId self;
  private final Supplier<ControlView> views;
  private final Calls calls;
  private final LongSupplier clock;
  private final Holdups holdups = new Holdups();
  private final Reach reach;
  private final AtomicLong tags;
  private final AtomicLong stirredUntilNanos;
  private volatile Neighbours neighbours = new Neighbours(-1, List.of());
  private volatile OptionalLong requestsSeenNanos = OptionalLong.empty();

  /// `clock` gives nanoseconds, and `firstTag` is random.
  public Gossip(
      NodeId self, Supplier<ControlView> views, Calls calls, LongSupplier clock, long firstTag) {
    this.self = self;
    this.views = views;
    this.calls = calls;
    this.clock = clock;
    tags = new AtomicLong(firstTag);
    stirredUntilNanos = new AtomicLong(clock.getAsLong());
    reach = new Reach(clock.getAsLong());
  }

  /// The holdups of the whole cluster. A delay of which word may be late is that much longer.
  public List<Holdup> at(long nowNanos) {
    List<Holdup> all = doubts(nowNanos);
    all.addAll(holdups.at(nowNanos));
    if (views.get().shardMap().all().size() > Columns.DIRECT_SHARDS) {
      all.add(Holdup.gathering(nowNanos)); // A sender that uses so many gathers unasked.
    }
    long lateNanos =
        all.stream()
            .filter(h -> h.kind() == Kind.UNSURE)
            .mapToLong(Holdup::delayNanos)
            .max()
            .orElse(0);
    all.replaceAll(
        h -> h.kind() == Kind.LATE || h.kind() == Kind.BEHIND ? h.longerBy(lateNanos) : h);
    return all;
  }

  /// Takes all that this node's requests are held up by, which may be nothing. Once called, it is
  /// expected several times a second.
  public void onRequestsSeen(List<Holdup> seen) {
    report(seen);
    requestsSeenNanos = OptionalLong.of(clock.getAsLong());
  }

  /// A shard here has been given rows, so its devices may begin to wait.
  public void stir() {
    stirUntil(clock.getAsLong() + STIRRED.toNanos());
  }

  /// Asks the questions that are due. For one thread, many times a second.
  public void look() {
    long nowNanos = clock.getAsLong();
    report(doubts(nowNanos));
    reach.look(neighbours(), stirredUntilNanos.get() - nowNanos > 0, nowNanos).forEach(this::ask);
  }

  /// Whether most voters of a shard have not answered for longer than a failover takes.
  ///
  /// Its waits stand for this node's silence only for [Holdup#LONGEST_ABSENCE]. So by then this
  /// node must hold nothing for it, and turn senders away at once.
  public boolean isCutOffFrom(GroupPlacement shard) {
    return reach.isCutOffFrom(shard, self);
  }

  /// All that this node knows and doubts.
  public Word answer() {
    long nowNanos = clock.getAsLong();
    report(doubts(nowNanos));
    return new Word(holdups.at(nowNanos), stirredUntilNanos.get());
  }

  public void hear(Word word) {
    long nowNanos = clock.getAsLong();
    List<Holdup> news = holdups.add(word.holdups());
    if (!news.isEmpty()) {
      neighbours().forEach(node -> calls.tell(node, new Word(news, nowNanos)));
    }
  }

  /// Other nodes learn of a renewal only now and then, so each is made to last that much longer.
  void report(List<Holdup> seen) {
    if (!seen.isEmpty()) {
      long spareNanos = Holdups.NEWS.toNanos();
      hear(
          new Word(seen.stream().map(h -> h.told(spareNanos, tags.incrementAndGet())).toList(), 0));
    }
  }

  private void ask(NodeId node, Contact.Question question) {
    var _ =
        calls
            .ask(node)
            .whenComplete(
                (word, failure) -> {
                  long nowNanos = clock.getAsLong();
                  if (failure == null) {
                    hear(word);
                    // Or word that goes back and forth would gain each round trip, and never end.
                    stirUntil(word.stirredUntilNanos() - (nowNanos - question.askedNanos()));
                    reach.onAnswer(node, question, nowNanos);
                  } else if (Causes.unwrap(failure) instanceof PeerException refusal
                      && refusal.reason() == PeerException.Reason.UNREACHABLE
                      && reach.onUnreachable(node, question, nowNanos)) {
                    // It is never renewed, so it needs no time to spare.
                    report(List.of(Holdup.outage(Holdup.GRACE.minus(Holdups.NEWS), nowNanos)));
                  }
                });
  }

  /// It works from the clock alone, so it is true even if every other thread is starved.
  private List<Holdup> doubts(long nowNanos) {
    Reach.Doubt doubt = reach.doubt(nowNanos);
    long unseenNanos = nowNanos - requestsSeenNanos.orElse(nowNanos) - OutageWatch.FROZEN.toNanos();
    long overdueNanos =
        Math.max(
            doubt.overdueNanos(), unseenNanos < Holdup.LONGEST_ABSENCE.toNanos() ? unseenNanos : 0);
    List<Holdup> doubts = new ArrayList<>();
    if (overdueNanos > 0) {
      doubts.add(Holdup.outage(OutageWatch.recoveryAfter(overdueNanos), nowNanos));
    }
    if (doubt.latenessNanos() > PROMPT.toNanos()) {
      long untilNanos = nowNanos + Holdup.BRIEF.toNanos();
      doubts.add(new Holdup(Kind.UNSURE, EVERYONE, doubt.latenessNanos(), untilNanos));
    }
    return doubts;
  }

  private void stirUntil(long untilNanos) {
    long knownNanos = stirredUntilNanos.get();
    if (untilNanos - knownNanos > Reach.IDLE.toNanos()) {
      stirredUntilNanos.compareAndSet(knownNanos, untilNanos);
    }
  }

  private List<NodeId> neighbours() {
    ControlView view = views.get();
    Neighbours known = neighbours;
    if (known.version() != view.version()) {
      known = new Neighbours(view.version(), Neighbourhood.of(self, view));
      neighbours = known;
    }
    return known.nodes();
  }
}
