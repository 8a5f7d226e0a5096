package dev.waypost.cluster.peer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/// Lists that are too long for one message. A message names the offer, and its reader fetches the
/// items in pieces. Safe for any thread.
public final class Offers {
  private static final String PIECE = "offers.piece/1";
  private static final int PIECE_BYTES = 2 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /// Where a list of so many items can be fetched, until nobody has asked for a while.
  public record Offer(Address source, String id, int size) {}

  private record Ask(String id, int from) {}

  private final Peers peers;
  private final Cache<String, List<?>> open =
      Caffeine.newBuilder().expireAfterAccess(TIMEOUT).executor(Runnable::run).build();

  Offers(Peers peers) {
    this.peers = peers;
    peers.register(new Method<>(PIECE, Ask.class, Object.class), this::answer);
  }

  /// Empty if one message holds the items. They must not change afterwards.
  public Optional<Offer> offerIfLong(List<?> items) {
    if (firstPiece(items).size() == items.size()) {
      return Optional.empty();
    }
    String id = UUID.randomUUID().toString();
    open.put(id, items);
    return Optional.of(new Offer(peers.self().address(), id, items.size()));
  }

  /// It blocks, and throws [PeerException].
  public <T> List<T> fetch(Offer offer, Class<T[]> type) {
    var method = new Method<>(PIECE, Ask.class, type);
    List<T> items = new ArrayList<>(offer.size);
    while (items.size() < offer.size) {
      var ask = new Ask(offer.id, items.size());
      items.addAll(List.of(Peers.await(peers.callAt(offer.source, method, ask, TIMEOUT))));
    }
    return items;
  }

  private Object answer(Ask ask) throws IOException {
    List<?> items = open.getIfPresent(ask.id);
    if (items == null) {
      throw new IOException(peers.self() + " no longer has what it offered");
    }
    return firstPiece(items.subList(ask.from, items.size()));
  }

  private static List<?> firstPiece(List<?> items) {
    int count = 0;
    for (long bytes = 0; count < items.size() && bytes < PIECE_BYTES; count++) {
      bytes += Json.write(items.get(count)).length;
    }
    return items.subList(0, count);
  }
}
