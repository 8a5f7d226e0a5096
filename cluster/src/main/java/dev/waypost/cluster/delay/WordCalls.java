package dev.waypost.cluster.delay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.Lane;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Causes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;

/// Carries a [Gossip]'s [Word] between nodes, on a connection in which no position queues.
///
/// ```
/// question: nothing
/// word:     varint stirred for | holdup...
/// holdup:   u8 kind | text operator | i64 sender | varint delay | varint lasts | i64 tag
/// ```
public final class WordCalls implements Gossip.Calls {
  private static final String METHOD = "shard.word";
  private static final Kind[] KINDS = Kind.values();

  /// An answer that takes longer counts as none.
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Peers peers;

  private WordCalls(Peers peers) {
    this.peers = peers;
  }

  /// Returns a node's gossip, which from now on answers its peers.
  public static Gossip connect(Peers peers, Control control) {
    var gossip =
        new Gossip(
            peers.self().id(),
            control::view,
            new WordCalls(peers),
            System::nanoTime,
            ThreadLocalRandom.current().nextLong());
    peers.register(METHOD, request -> completedFuture(serve(gossip, request)));
    return gossip;
  }

  @Override
  public void tell(NodeId node, Word word) {
    var _ = call(node, write(word));
  }

  @Override
  public CompletableFuture<Word> ask(NodeId node) {
    return call(node, new byte[0])
        .exceptionally(
            failure -> {
              if (Causes.unwrap(failure) instanceof PeerException refusal
                  && refusal.reason() == PeerException.Reason.FAILED) {
                return new byte[0]; // It is starting, and so holds nothing up.
              }
              throw new CompletionException(Causes.unwrap(failure));
            })
        .thenApply(answer -> read(answer));
  }

  private CompletableFuture<byte[]> call(NodeId node, byte[] request) {
    return peers.call(Lane.WORD, node, METHOD, Body.of(request), TIMEOUT);
  }

  private static byte[] serve(Gossip gossip, byte[] request) {
    if (request.length == 0) {
      return write(gossip.answer());
    }
    gossip.hear(read(request));
    return new byte[0];
  }

  private static byte[] write(Word word) {
    long nowNanos = System.nanoTime();
    ByteWriter out = new ByteWriter();
    out.varint(Math.max(0, word.stirredUntilNanos() - nowNanos));
    for (Holdup holdup : word.holdups()) {
      long leftNanos = holdup.untilNanos() - nowNanos;
      if (leftNanos > 0) {
        out.u8(holdup.kind().ordinal()).text(holdup.operator()).i64(holdup.sender());
        out.varint(holdup.delayNanos()).varint(leftNanos);
        out.i64(holdup.tag());
      }
    }
    return out.toByteArray();
  }

  private static Word read(byte[] word) {
    long nowNanos = System.nanoTime();
    ByteReader in = new ByteReader(word);
    long stirredNanos = in.hasMore() ? in.varint() : 0;
    List<Holdup> holdups = new ArrayList<>();
    while (in.hasMore()) {
      holdups.add(
          new Holdup(
              KINDS[in.u8()], in.text(), in.i64(), in.varint(), nowNanos + in.varint(), in.i64()));
    }
    return new Word(holdups, nowNanos + stirredNanos);
  }
}
