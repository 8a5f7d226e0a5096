package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// How an [OrderedSender] paces itself.
///
/// @param linger the least time between two rounds of batches
/// @param patience how long a shard may make no progress before its rows fail
/// @param endsOnFailure whether the sender then ends, so that no later row passes a failed one
/// @param onRetry told the cause of each retry; must neither block nor throw
/// @param refusedRows takes the rows of an operator that is refused twice in a row. Without it they
///   wait
public record SendPolicy(
    Duration linger,
    Duration patience,
    boolean endsOnFailure,
    Consumer<WaypostException> onRetry,
    @Nullable BiConsumer<WaypostException, byte[]> refusedRows) {
  public SendPolicy(
      Duration linger,
      Duration patience,
      boolean endsOnFailure,
      Consumer<WaypostException> onRetry) {
    this(linger, patience, endsOnFailure, onRetry, null);
  }

  public SendPolicy givingBackTo(@Nullable BiConsumer<WaypostException, byte[]> taker) {
    return new SendPolicy(linger, patience, endsOnFailure, onRetry, taker);
  }
}
