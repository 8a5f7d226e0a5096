package dev.waypost.client.protocol;

import dev.waypost.client.protocol.Message.Alerts;
import dev.waypost.client.protocol.Message.Append;
import dev.waypost.client.protocol.Message.GetLayout;
import dev.waypost.client.protocol.Message.Heartbeat;
import dev.waypost.client.protocol.Message.Hello;
import dev.waypost.client.protocol.Message.Layout;
import dev.waypost.client.protocol.Message.Narrowing;
import dev.waypost.client.protocol.Message.ReadAlerts;
import dev.waypost.client.protocol.Message.Refused;
import dev.waypost.client.protocol.Message.Saved;
import dev.waypost.client.protocol.Message.Shard;
import dev.waypost.client.protocol.Message.Welcome;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.HourMarks;
import dev.waypost.model.HoursFilter;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A message on the wire. An answer repeats its request's number; 0 answers no request.
///
/// ```
/// i32 length of the rest | varint request | u8 type | the message's fields
/// ```
public record Frame(long request, Message message) {
  public static final int VERSION = 1;

  /// The most that may follow a frame's length.
  public static final int MAX_BYTES = 32 << 20;

  private static final int HELLO = 1;
  private static final int WELCOME = 2;
  private static final int GET_LAYOUT = 3;
  private static final int LAYOUT = 4;
  private static final int APPEND = 5;
  private static final int SAVED = 6;
  private static final int READ_ALERTS = 7;
  private static final int ALERTS = 8;
  private static final int REFUSED = 9;
  private static final int HEARTBEAT = 10;

  /// Writes the whole frame, length first.
  public void write(ByteWriter out) {
    int start = out.size();
    out.i32(0).varint(request);
    switch (message) {
      case Hello(int version, String key) -> out.u8(HELLO).varint(version).text(key);
      case Welcome(String operator) -> out.u8(WELCOME).text(orEmpty(operator));
      case GetLayout(String rack) -> {
        out.u8(GET_LAYOUT);
        if (!rack.isEmpty()) {
          out.text(rack);
        }
      }
      case Layout layout -> writeLayout(layout, out.u8(LAYOUT));
      case Append(
              SlotRange slots,
              long stream,
              long batch,
              Origin origin,
              byte[] rows,
              long sent) -> {
        slots.writeTo(out.u8(APPEND));
        origin.writeTo(out.i64(stream).varint(batch)).blob(rows).varint(sent);
      }
      case Saved(
              boolean relayed,
              int load,
              boolean backlog,
              int spacingMillis,
              boolean crowded) -> {
        out.u8(SAVED).bool(relayed).u8(load).bool(backlog);
        if (spacingMillis > 0 || crowded) {
          out.varint(spacingMillis).bool(crowded);
        }
      }
      case ReadAlerts(
              String operator,
              SlotRange slots,
              String cursor,
              int waitMillis,
              AlertTypes types,
              Narrowing narrowing) -> {
        slots.writeTo(out.u8(READ_ALERTS).text(orEmpty(operator)));
        out.text(orEmpty(cursor)).varint(waitMillis);
        if (!types.equals(AlertTypes.USUAL) || narrowing != null) {
          out.varint(types.bits());
        }
        if (narrowing != null) {
          out.text(orEmpty(narrowing.hours().label())).varint(narrowing.groups().size());
          narrowing.groups().forEach(out::text);
        }
      }
      case Alerts(String cursor, boolean caughtUp, byte[] groups, HourMarks hours) -> {
        out.u8(ALERTS).text(cursor).bool(caughtUp).blob(groups);
        if (hours != null) {
          out.blob(hours.bytes());
        }
      }
      case Refused(int status, int retryAfterMillis, String reason, String operator) -> {
        out.u8(REFUSED).varint(status).varint(retryAfterMillis).text(reason);
        if (operator != null) {
          out.text(operator);
        }
      }
      case Heartbeat() -> out.u8(HEARTBEAT);
    }
    out.patchI32(start, out.size() - start - Integer.BYTES);
  }

  /// Reads what follows a frame's length, copying all it keeps. Bytes after the known fields are
  /// left for later versions. Any other flaw throws [MalformedException].
  public static Frame read(ByteReader in) {
    long request = in.varint();
    int type = in.u8();
    Message message =
        switch (type) {
          case HELLO -> new Hello(in.count(), in.text());
          case WELCOME -> new Welcome(orNull(in.text()));
          case GET_LAYOUT -> new GetLayout(in.hasMore() ? in.text() : "");
          case LAYOUT -> readLayout(in);
          case APPEND -> readAppend(in);
          case SAVED ->
              new Saved(
                  in.bool(),
                  in.u8(),
                  in.hasMore() && in.bool(),
                  in.hasMore() ? in.count() : 0,
                  in.hasMore() && in.bool());
          case READ_ALERTS ->
              new ReadAlerts(
                  orNull(in.text()),
                  SlotRange.readFrom(in),
                  orNull(in.text()),
                  in.count(),
                  in.hasMore() ? new AlertTypes(in.count()) : AlertTypes.USUAL,
                  in.hasMore() ? readNarrowing(in) : null);
          case ALERTS ->
              new Alerts(
                  in.text(), in.bool(), in.blob(), in.hasMore() ? new HourMarks(in.blob()) : null);
          case REFUSED ->
              new Refused(
                  in.count(), in.count(), in.text(), in.hasMore() ? orNull(in.text()) : null);
          case HEARTBEAT -> new Heartbeat();
          default -> throw new MalformedException("no message has type " + type);
        };
    return new Frame(request, message);
  }

  private static Narrowing readNarrowing(ByteReader in) {
    HoursFilter hours = HoursFilter.named(orNull(in.text()));
    return new Narrowing(hours, Stream.generate(in::text).limit(in.count()).toList());
  }

  private static Append readAppend(ByteReader in) {
    SlotRange slots = SlotRange.readFrom(in);
    long stream = in.i64();
    long batch = in.varint();
    Origin origin = Origin.readFrom(in);
    return new Append(slots, stream, batch, origin, in.blob(), in.hasMore() ? in.varint() : 0);
  }

  private static void writeLayout(Layout layout, ByteWriter out) {
    for (Shard shard : layout.shards()) {
      BinaryAddress owner = Objects.requireNonNullElse(shard.owner(), new BinaryAddress("", 0));
      out.varint(shard.slots().to()).text(owner.host()).varint(owner.port());
    }
    if (!layout.nearby().isEmpty()) {
      out.varint(layout.nearby().size());
      layout.nearby().forEach(node -> out.text(node.host()).varint(node.port()));
    }
  }

  private static Layout readLayout(ByteReader in) {
    List<Shard> shards = new ArrayList<>();
    for (int from = 0; from < SlotRange.SLOTS; from = shards.getLast().slots().to()) {
      var slots = new SlotRange(from, in.count());
      var owner = new BinaryAddress(in.text(), in.count());
      shards.add(new Shard(slots, owner.host().isEmpty() ? null : owner));
    }
    List<BinaryAddress> nearby = new ArrayList<>();
    for (int left = in.hasMore() ? in.count() : 0; left > 0; left--) {
      nearby.add(new BinaryAddress(in.text(), in.count()));
    }
    return new Layout(shards, nearby);
  }

  private static String orEmpty(@Nullable String text) {
    return text == null ? "" : text;
  }

  private static @Nullable String orNull(String text) {
    return text.isEmpty() ? null : text;
  }
}
