package dev.waypost.store;

import java.io.IOException;
import java.io.Serial;
import java.nio.file.Path;

/// A segment's file or object is missing, cut short, unreadable or fails a checksum. Nothing was
/// read from the bad part.
public final class DamagedSegmentException extends IOException {
  @Serial private static final long serialVersionUID = 1;

  DamagedSegmentException(Path file, String fault) {
    this(String.valueOf(file.getFileName()), fault);
  }

  DamagedSegmentException(String name, String fault) {
    super("Segment " + name + " is damaged: " + fault);
  }
}
