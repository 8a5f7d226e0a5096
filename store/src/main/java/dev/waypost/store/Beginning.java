package dev.waypost.store;

import java.util.List;

/// Tells a shard's own archived objects from those of an earlier shard with its slots.
///
/// @param stamp none of its segments ends before this, nor ever will
public record Beginning(long stamp) {
  /// Packing moves it on, so it must be kept from before the first object is sent.
  public static Beginning of(ShardHistory history) {
    return new Beginning(
        history.segments().stream().mapToLong(SegmentId::lastStamp).min().orElse(Long.MAX_VALUE));
  }

  /// Those of these objects that are from before it, and that retention has yet to pass.
  ///
  /// @param byAge what is past its age, though a quiet shard may have dropped nothing
  public List<String> earlier(List<String> objectNames, ShardHistory history, Retention byAge) {
    return objectNames.stream()
        .filter(
            name ->
                SegmentId.ofObject(name)
                    .filter(
                        id ->
                            id.slots().overlaps(history.slots())
                                && id.lastStamp() < stamp
                                && id.lastStamp() > byAge.throughStamp(id.kind())
                                && id.lastStamp()
                                    > history.expiring().droppedThroughStamp(id.kind()))
                    .isPresent())
        .toList();
  }
}
