package dev.waypost.model;

/// Input that breaks its format or a stated limit. The message names the cause for the sender.
public class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message, null, true, false);
  }
}
