package dev.waypost.model;

/// A stretch of one device's track that the live engine could only guess at, or could not judge.
/// Its operator is told of it.
///
/// @param key its [DeviceKey]
/// @param fromMillis with `toMillis`, by the device's clock
public record Guess(byte[] key, long fromMillis, long toMillis, Cause cause) {
  public enum Cause {
    /// Another order of its positions fits about as well.
    ORDER,
    /// Usable positions that may be no copies were not judged.
    LEFT_OUT,
    /// Its positions were judged, and may be copies of a track that is no longer kept.
    MAY_BE_A_REPLAY,
    /// Judging broke an invariant.
    FAILED
  }
}
