package dev.waypost.formats.position;

import static dev.waypost.formats.position.PositionField.ACCURACY_M;
import static dev.waypost.formats.position.PositionField.CLUSTER_GUESSED_SPEED;
import static dev.waypost.formats.position.PositionField.DEVICE;
import static dev.waypost.formats.position.PositionField.EPOCH;
import static dev.waypost.formats.position.PositionField.LAT;
import static dev.waypost.formats.position.PositionField.LON;
import static dev.waypost.formats.position.PositionField.SEQ;
import static dev.waypost.formats.position.PositionField.SPEED_KNOTS;
import static dev.waypost.formats.position.PositionField.SPEED_MPS;
import static dev.waypost.formats.position.PositionField.TIME;
import static dev.waypost.formats.position.PositionField.VALID;

import dev.waypost.model.GuessedSpeed;
import java.util.Set;
import java.util.regex.Pattern;

/// What a Traccar server forwards: `{"position": {...}, "device": {...}}`, or an event. It has no
/// counter of its own; `seq` and `epoch` may ride among its free attributes.
record Traccar() implements Dialect {
  private static final String GPS_EPOCH_MONTH = "1980-01";
  private static final Pattern PART_OF_A_SECOND = Pattern.compile(":\\d\\d\\.0*[1-9]");

  @Override
  public Set<String> paths() {
    return Set.of(
        "event",
        "device",
        "device/uniqueId",
        "position",
        "position/protocol",
        "position/fixTime",
        "position/valid",
        "position/latitude",
        "position/longitude",
        "position/accuracy",
        "position/speed",
        "position/attributes",
        "position/attributes/seq",
        "position/attributes/epoch",
        "position/attributes/hdop",
        "position/attributes/approximate");
  }

  @Override
  public Set<String> marks() {
    return Set.of();
  }

  @Override
  public boolean fits(ForeignMembers members, PositionBuilder row) {
    return !row.has(LAT)
        && (members.has("position/fixTime")
            || (members.has("device/uniqueId")
                && (members.has("position/") || members.has("event/"))));
  }

  /// An event with no position, such as a device going offline, gives no row. Nor does a heartbeat
  /// from a device that has never had a fix, which Traccar puts at 0,0 in 1980.
  @Override
  public boolean read(ForeignMembers members, PositionBuilder row) {
    String time = members.get("position/fixTime");
    String valid = members.get("position/valid");
    if (!members.has("position/")
        || ("false".equals(valid) && time != null && time.startsWith(GPS_EPOCH_MONTH))) {
      return false;
    }
    // Other protocols' hdop is not always to scale.
    boolean fromApp = "osmand".equals(members.get("position/protocol"));
    String stated = members.ifPositive("position/accuracy");
    String accuracy =
        Hdop.accuracy(stated, fromApp ? members.get("position/attributes/hdop") : null);
    // Traccar takes the OsmAnd app's metres a second for knots, and passes the number on. That app
    // puts metres in `hdop`, and dates a fix by the phone's clock, to the millisecond.
    boolean inMps =
        stated == null && accuracy != null && time != null && PART_OF_A_SECOND.matcher(time).find();
    // A mast's place that does not say how far off it may be.
    boolean guessed =
        accuracy == null && "true".equals(members.get("position/attributes/approximate"));
    row.set(DEVICE, members.get("device/uniqueId"))
        .set(SEQ, members.get("position/attributes/seq"))
        .set(EPOCH, members.get("position/attributes/epoch"))
        .set(TIME, time)
        .set(LAT, members.get("position/latitude"))
        .set(LON, members.get("position/longitude"))
        .set(VALID, guessed ? "false" : valid)
        .set(ACCURACY_M, accuracy)
        .set(
            CLUSTER_GUESSED_SPEED,
            fromApp ? (inMps ? GuessedSpeed.MPS : GuessedSpeed.KNOTS).word() : null)
        .set(inMps ? SPEED_MPS : SPEED_KNOTS, members.ifPositive("position/speed"));
    return true;
  }
}
