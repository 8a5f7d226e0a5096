package dev.waypost.server.malformed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.formats.position.PositionOptions;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The malformed messages that this node has seen, and its copies of other nodes'. Thread-safe.
public final class MalformedList {
  private static final int MOST_ROWS_OF_A_MESSAGE = 20;
  private static final int MOST_CHARS = 400;

  /// A key that a sender has put into its message must not reach a reader with fewer rights.
  private static final Pattern KEY = Pattern.compile("wp[a-z]*_[a-z0-9_]{20,}");

  private final UUID counter = UUID.randomUUID();
  private final LongSupplier clock;
  private final MessageFaults faults = new MessageFaults();
  private MessageFaults uncopied = new MessageFaults();
  private boolean hasUncopied;
  private CompletableFuture<Void> lastCopy = CompletableFuture.completedFuture(null);
  private @Nullable Runnable onNews;
  private long version;
  private volatile @Nullable PaddedIds paddedIds;

  /// `clock` gives milliseconds since 1970.
  public MalformedList(LongSupplier clock) {
    this.clock = clock;
  }

  /// Returns what takes the causes of one message, on one thread at a time. It costs nothing more
  /// unless there are any.
  ///
  /// @param operator null if the sender's rows name their own
  /// @param sender the topic, source or key
  public Consumer<String> causesOf(
      @Nullable String operator, String way, String sender, byte[] message) {
    return new Consumer<>() {
      private int rows;

      @Override
      public void accept(String cause) {
        if (rows++ < MOST_ROWS_OF_A_MESSAGE) {
          add(
              new MessageFault.Subject(operator, way, shown(sender), shown(cause)),
              shown(new String(message, 0, Math.min(message.length, 4 * MOST_CHARS), UTF_8)));
        }
      }
    };
  }

  /// From now on it also lists ids that differ from a known device's only by blanks. `hasDevice`
  /// takes an operator and an id, and is run on `threads`.
  public void comparePaddedIds(BiPredicate<String, String> hasDevice, Executor threads) {
    paddedIds = new PaddedIds(this, hasDevice, threads);
  }

  /// The options with which a way in reads messages, so that their padded ids are compared.
  public PositionOptions watching(String way, PositionOptions options) {
    return options.notingPaddedIds(
        (operator, id, trimmed) ->
            Optional.ofNullable(paddedIds).ifPresent(ids -> ids.note(way, operator, id, trimmed)));
  }

  /// Completes once another node has all that was listed so far, or none could be reached. A
  /// message is acknowledged only then, so that this node's death does not hide it. Never fails.
  public synchronized CompletableFuture<Void> copied() {
    return lastCopy.copy();
  }

  private synchronized void add(MessageFault.Subject subject, String message) {
    long nowMillis = clock.getAsLong();
    MessageFault sum =
        faults.count(new MessageFault(counter, subject, message, 1, nowMillis, nowMillis));
    version++;
    if (onNews != null) {
      uncopied.keep(sum);
      lastCopy = hasUncopied ? lastCopy : new CompletableFuture<>();
      hasUncopied = true;
      onNews.run();
    }
  }

  private static String shown(String text) {
    String hidden = KEY.matcher(text).replaceAll("[key]");
    return hidden.codePointCount(0, hidden.length()) <= MOST_CHARS
        ? hidden
        : hidden.substring(0, hidden.offsetByCodePoints(0, MOST_CHARS)) + "…";
  }

  /// From now on `wake` is run whenever there is something to [#copy], and must not block.
  synchronized void onNews(Runnable wake) {
    onNews = wake;
  }

  /// Hands what is new to `sender`, whose answer says when that is on another node. Returns that
  /// answer, which never fails.
  CompletableFuture<Void> copy(Function<List<MessageFault>, CompletableFuture<Void>> sender) {
    List<MessageFault> news;
    CompletableFuture<Void> copy;
    synchronized (this) {
      if (!hasUncopied) {
        return copied();
      }
      news = uncopied.newest(null, MessageFaults.MOST).reversed();
      copy = lastCopy;
      uncopied = new MessageFaults();
      hasUncopied = false;
    }
    var _ =
        CompletableFuture.completedFuture(news)
            .thenCompose(sender)
            .whenComplete((_, _) -> copy.complete(null));
    return copy.copy();
  }

  synchronized void keep(Collection<MessageFault> copies) {
    copies.forEach(faults::keep);
    version++;
  }

  synchronized void removeIf(Predicate<MessageFault> unwanted) {
    uncopied.removeIf(unwanted);
    version += faults.removeIf(unwanted) ? 1 : 0;
  }

  /// As in [MessageFaults#newest].
  synchronized List<MessageFault> newest(@Nullable String operator, int limit) {
    return faults.newest(operator, limit);
  }

  /// Drops what is too old, and returns a number that rises with every change.
  synchronized long tidy() {
    version += faults.expire(clock.getAsLong()) ? 1 : 0;
    return version;
  }
}
