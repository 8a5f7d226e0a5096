package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import java.time.Duration;
import java.util.function.Consumer;

/// How an [OrderedSender] paces itself.
///
/// @param linger the least time between two rounds of batches
/// @param patience how long a shard may make no progress before its rows fail
/// @param endsOnFailure whether the sender then ends, so that no later row passes a failed one
/// @param onRetry told the cause of each retry; must neither block nor throw
public record SendPolicy(
    Duration linger,
    Duration patience,
    boolean endsOnFailure,
    Consumer<WaypostException> onRetry) {}
