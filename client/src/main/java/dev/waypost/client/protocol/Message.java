package dev.waypost.client.protocol;

import dev.waypost.model.AlertTypes;
import dev.waypost.model.HourMarks;
import dev.waypost.model.HoursFilter;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What client and node say to each other. `docs/reference/protocol.md` gives the bytes.
///
/// Arrays are handed over, not copied: nobody changes one after putting it in a message.
public sealed interface Message {
  /// Opens a connection. Answered by [Welcome].
  record Hello(int version, String key) implements Message {}

  /// Names the key's operator; null for the admin key.
  record Welcome(@Nullable String operator) implements Message {}

  /// Asks who owns what, and which nodes are in a rack, unless that is empty. Answered by [Layout].
  record GetLayout(String rack) implements Message {
    public GetLayout() {
      this("");
    }
  }

  /// The shards in slot order, covering every slot, as the answering node last heard of them.
  /// `nearby` are the members in the rack that was asked about, whether or not they run.
  record Layout(List<Shard> shards, List<BinaryAddress> nearby) implements Message {
    public Layout(List<Shard> shards) {
      this(shards, List.of());
    }
  }

  /// One line of a [Layout]; the owner is null while the node knows of none.
  record Shard(SlotRange slots, @Nullable BinaryAddress owner) {}

  /// Positions for one shard. Answered by [Saved]. A stream's batches count from 0, and one that
  /// follows a missing batch is refused. `sentMillis` is by any steady clock of the sender, or 0.
  record Append(
      SlotRange slots, long stream, long batch, Origin origin, byte[] rows, long sentMillis)
      implements Message {
    public Append(SlotRange slots, long stream, long batch, Origin origin, byte[] rows) {
      this(slots, stream, batch, origin, rows, 0);
    }
  }

  /// The batch is durable. `relayed` says that another node owns the shard, and `loadPercent` how
  /// busy the answering node's processors are. `backlog` is for the sender's next [Origin].
  /// `spacingMillis` is how long the node would like the sender to gather small batches. `crowded`
  /// asks it to keep one batch fewer in flight to this shard.
  record Saved(
      boolean relayed, int loadPercent, boolean backlog, int spacingMillis, boolean crowded)
      implements Message {
    /// A spacing lapses after this long, since waits are not lengthened for it for ever.
    public static final Duration SPACING_LASTS = Duration.ofSeconds(10);

    public Saved(boolean relayed, int loadPercent) {
      this(relayed, loadPercent, false, 0, false);
    }
  }

  /// Asks for the alerts of `slots` after `cursor`, waiting a while for the first. Answered by
  /// [Alerts].
  record ReadAlerts(
      @Nullable String operator,
      SlotRange slots,
      @Nullable String cursor,
      int waitMillis,
      AlertTypes types,
      @Nullable Narrowing narrowing)
      implements Message {
    public ReadAlerts(
        @Nullable String operator, SlotRange slots, @Nullable String cursor, int waitMillis) {
      this(operator, slots, cursor, waitMillis, AlertTypes.USUAL, null);
    }
  }

  /// What a reader wants of opening hours and of groups of devices.
  ///
  /// @param groups none for all devices
  record Narrowing(HoursFilter hours, List<String> groups) {
    public static final Narrowing NONE = new Narrowing(HoursFilter.ANY, List.of());
  }

  /// Alert groups as stored, and the cursor that follows them.
  ///
  /// @param hours given if the request had a [Narrowing], unless the node is of release 0.5.0
  record Alerts(String cursor, boolean caughtUp, byte[] groups, @Nullable HourMarks hours)
      implements Message {}

  /// May answer any request. `status` is the HTTP status of the same meaning.
  ///
  /// @param operator given if a batch of the admin key's would be taken but for that one's rows
  record Refused(int status, int retryAfterMillis, String reason, @Nullable String operator)
      implements Message {}

  /// Sent by a node that owes answers and has none yet, so that silence means failure.
  record Heartbeat() implements Message {}
}
