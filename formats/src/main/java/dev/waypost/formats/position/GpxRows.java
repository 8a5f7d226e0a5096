package dev.waypost.formats.position;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.text.Xml;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Positions from the track points of GPX 1.0 and 1.1. Waypoints and routes are places and plans,
/// not positions. A track's name stands for its device, unless one is given.
final class GpxRows implements PositionRows {
  private static final Pattern ZONELESS = Pattern.compile(".{10}T[\\d:.]+");
  private static final int TRACK_DEPTH = 2;

  private final Xml xml;
  private final @Nullable String givenDevice;
  private final boolean zoneIsGiven;
  private @Nullable String trackName;
  private boolean inTrack;
  private long line;
  private boolean anyPoint;

  GpxRows(TextInput text, PositionOptions options) throws IOException {
    xml = new Xml(text, List.of("gpx"), "not GPX: positions come as CSV, JSON or GPX");
    givenDevice = options.device();
    zoneIsGiven = options.times().zone() != null;
  }

  @Override
  public boolean next(PositionBuilder row, Consumer<BadRow> refused) throws IOException {
    while (xml.next()) {
      if (xml.depth() == TRACK_DEPTH) {
        inTrack = xml.name().equals("trk");
        trackName = null;
      } else if (inTrack && xml.depth() == TRACK_DEPTH + 1 && xml.name().equals("name")) {
        trackName = xml.text();
      } else if (xml.name().equals("trkpt")) {
        readPoint(row);
        return true;
      }
    }
    if (!anyPoint) {
      throw new FormatException(
          "this GPX has no track points; its waypoints and routes are not positions");
    }
    return false;
  }

  @Override
  public BadRow refusal(String cause) {
    return new BadRow(line, cause);
  }

  private void readPoint(PositionBuilder row) throws IOException {
    String device = givenDevice != null ? givenDevice : trackName;
    if (device == null || device.isEmpty()) {
      throw new FormatException(
          "line " + xml.line() + ": the track has no name: give its device with --device ID");
    }
    anyPoint = true;
    line = xml.line();
    row.set(PositionField.DEVICE, device)
        .set(PositionField.LAT, xml.attribute("lat"))
        .set(PositionField.LON, xml.attribute("lon"));
    int depth = xml.depth();
    String accuracy = null;
    String hdop = null;
    while (xml.nextBelow(depth)) {
      switch (xml.name()) {
        case "time" -> row.set(PositionField.TIME, zoned(xml.text()));
        case "fix" -> row.set(PositionField.VALID, xml.text());
        case "speed" -> row.set(PositionField.SPEED_MPS, xml.text());
        case "accuracy" -> accuracy = xml.text();
        case "hdop" -> hdop = xml.text();
        default -> {}
      }
    }
    row.set(PositionField.ACCURACY_M, Hdop.accuracy(accuracy, hdop));
  }

  /// GPX defines its times as UTC, with or without the Z. Some apps write local times all the same.
  private String zoned(String time) {
    return !zoneIsGiven && ZONELESS.matcher(time).matches() ? time + "Z" : time;
  }
}
