package dev.waypost.cluster.control;

/// The control group has no quorum, or this node cannot reach it. A write may still take effect.
public final class ControlUnavailableException extends RuntimeException {
  public ControlUnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
