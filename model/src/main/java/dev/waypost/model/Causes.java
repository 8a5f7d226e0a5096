package dev.waypost.model;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/// Finds what went wrong behind a future.
public final class Causes {
  private Causes() {}

  /// The failure without the wrappers that futures put round it.
  public static Throwable unwrap(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    Throwable cause = failure.getCause();
    return wrapper && cause != null ? unwrap(cause) : failure;
  }
}
