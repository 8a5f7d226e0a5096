package dev.waypost.formats.position;

import static dev.waypost.formats.position.PositionField.ACCURACY_M;
import static dev.waypost.formats.position.PositionField.DEVICE;
import static dev.waypost.formats.position.PositionField.LAT;
import static dev.waypost.formats.position.PositionField.SEQ;
import static dev.waypost.formats.position.PositionField.SPEED_MPS;
import static dev.waypost.formats.position.PositionField.TIME;
import static dev.waypost.formats.position.PositionField.VALID;

import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The reports of gpsd, as gpsd_json(5) has them. Their `device` is where the receiver is plugged
/// in, which is the same in every vehicle.
record Gpsd() implements Dialect {
  static final String CLASS = "class";

  private static final String FIX = "TPV";
  private static final Set<String> OTHER_CLASSES =
      Set.of(
          "SKY GST ATT IMU TOFF PPS OSC RAW SUBFRAME RTCM2 RTCM3 VERSION DEVICE DEVICES WATCH AIS ERROR POLL"
              .split(" "));
  private static final Pattern RECEIVER = Pattern.compile("/.*|\\w+://.*|stdin");

  static boolean isClass(@Nullable String name) {
    return name != null && (name.equals(FIX) || OTHER_CLASSES.contains(name));
  }

  @Override
  public Set<String> paths() {
    return Set.of(CLASS, "mode", "eph", "epx", "epy", "speed", "rms", "major", "scaled");
  }

  @Override
  public Set<String> marks() {
    return Set.of(CLASS);
  }

  /// A fleet may have a class of vehicles called `ATT`. Of the other reports only two have a `lat`:
  /// GST's is an error in metres, and that of AIS is another ship's.
  @Override
  public boolean fits(ForeignMembers members, PositionBuilder row) {
    String name = members.get(CLASS);
    return isClass(name)
        && (FIX.equals(name)
            || !row.has(LAT)
            || ("AIS".equals(name) && (row.hasPort() || members.has("scaled")))
            || ("GST".equals(name)
                && (row.hasPort() || members.has("rms") || members.has("major"))));
  }

  /// Modes 0 and 1 have no fix, and often no time. A receiver that reports piecemeal also gives
  /// parts of a fix that have no place.
  @Override
  public boolean read(ForeignMembers members, PositionBuilder row) {
    boolean noFix = members.number("mode") < 2;
    if (!FIX.equals(members.get(CLASS))
        || (noFix ? !row.has(TIME) && !row.has(SEQ) : !row.has(LAT))) {
      return false;
    }
    if (row.has(DEVICE) && RECEIVER.matcher(row.text(DEVICE)).matches()) {
      row.demoteDeviceToPort();
    }
    row.refusePortAsDevice();
    double bothAxes = Math.hypot(members.number("epx"), members.number("epy"));
    row.setIfAbsent(ACCURACY_M, members.ifPositive("eph"))
        .setIfAbsent(ACCURACY_M, bothAxes > 0 ? Double.toString(bothAxes) : null)
        .setIfAbsent(SPEED_MPS, members.get("speed"))
        .set(VALID, noFix ? "false" : null);
    return true;
  }
}
