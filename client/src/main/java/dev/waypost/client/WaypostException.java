package dev.waypost.client;

import static java.util.Objects.requireNonNullElse;

import dev.waypost.model.Causes;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// A request that the cluster refused or could not be brought to answer. The message is fit to show
/// to a user.
public class WaypostException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /// The node gave up waiting for a sign-in or a body.
  public static final int TIMED_OUT = 408;

  /// The shard has moved or split, or an earlier batch of the stream is missing.
  public static final int MISDIRECTED = 421;

  /// The cluster has no room just now.
  public static final int OVERLOADED = 429;

  /// A node's certificate was not accepted.
  public static final int UNTRUSTED = 495;

  /// The caller closed the client or was interrupted.
  public static final int CANCELLED = 499;

  /// No node, or no quorum, answered.
  public static final int UNAVAILABLE = 503;

  private final int status;
  private final Duration retryAfter;
  private final @Nullable String operator;

  public WaypostException(int status, String message, Duration retryAfter) {
    this(status, message, retryAfter, null);
  }

  public WaypostException(
      int status, String message, Duration retryAfter, @Nullable String operator) {
    super(message);
    this.operator = operator;
    this.status = status;
    this.retryAfter = retryAfter;
  }

  public WaypostException(int status, String message) {
    this(status, message, Duration.ZERO);
  }

  /// Returns the refusal that a failed future holds. Any other cause counts as unavailability.
  public static WaypostException from(Throwable thrown) {
    Throwable failure = Causes.unwrap(thrown);
    return switch (failure) {
      case WaypostException refusal -> refusal;
      default -> {
        var unavailable =
            new WaypostException(
                UNAVAILABLE, requireNonNullElse(failure.getMessage(), failure.toString()));
        unavailable.initCause(failure);
        yield unavailable;
      }
    };
  }

  /// Returns the HTTP status that names the kind of failure. The binary protocol uses them too.
  public int status() {
    return status;
  }

  /// Returns how long the cluster asked to be left alone, or zero.
  public Duration retryAfter() {
    return retryAfter;
  }

  /// Returns the operator for whose sake positions that were sent with the admin key are refused,
  /// or null if there is no such one.
  public @Nullable String operator() {
    return operator;
  }

  /// Returns whether the same request may succeed later.
  public boolean isTransient() {
    return status == TIMED_OUT
        || status == MISDIRECTED
        || status == OVERLOADED
        || (status >= 502 && status <= 504);
  }
}
