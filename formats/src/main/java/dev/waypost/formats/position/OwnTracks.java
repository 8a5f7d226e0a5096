package dev.waypost.formats.position;

import static dev.waypost.formats.position.PositionField.ACCURACY_M;
import static dev.waypost.formats.position.PositionField.SPEED_KMH;

import dev.waypost.formats.FormatException;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The messages of the OwnTracks apps, as the OwnTracks Booklet has them. They name no device:
/// their `tid` is two letters for display, and their topic says whose they are.
public final class OwnTracks implements Dialect {
  private static final String TYPE = "_type";
  private static final String LOCATION = "location";
  private static final String ENCRYPTED = "encrypted";

  /// Some have a `lat`, a `lon` and a `tst`: a waypoint's are those of a region that was drawn.
  private static final Set<String> OTHER_TYPES =
      Set.of(
          "beacon card cmd configuration dump lwt request status steps transition waypoint waypoints"
              .split(" "));

  private static final Pattern TOPIC = Pattern.compile("(?:^|/)owntracks/([^/]+/[^/]+)$");

  OwnTracks() {}

  /// `USER/DEVICE` for the apps' usual topic, `owntracks/USER/DEVICE`, and else null.
  public static @Nullable String deviceOf(String topic) {
    if (!topic.contains("owntracks/")) {
      return null;
    }
    Matcher usual = TOPIC.matcher(topic);
    return usual.find() ? usual.group(1) : null;
  }

  @Override
  public Set<String> paths() {
    return Set.of(TYPE, "tst", "tid", "acc", "vel", "topic");
  }

  @Override
  public Set<String> marks() {
    return Set.of(TYPE, "tst");
  }

  @Override
  public boolean fits(ForeignMembers members, PositionBuilder row) {
    String type = members.get(TYPE);
    if (type == null) {
      return members.has("tst") && members.has("tid");
    }
    // Other programs also write a `_type`, beside a time that goes by another name.
    boolean otherProgram = row.has(PositionField.LAT) && !members.has("tst");
    return !otherProgram
        && (type.equals(LOCATION) || type.equals(ENCRYPTED) || OTHER_TYPES.contains(type));
  }

  @Override
  public boolean read(ForeignMembers members, PositionBuilder row) {
    String type = Objects.requireNonNullElse(members.get(TYPE), LOCATION);
    if (type.equals(ENCRYPTED)) {
      throw new FormatException(
          "OwnTracks has encrypted this: clear its encryption key, and use TLS");
    }
    String topic = members.get("topic");
    // Some phones give a speed of 0 whatever they do.
    row.setIfAbsent(ACCURACY_M, members.ifPositive("acc"))
        .setIfAbsent(SPEED_KMH, members.ifPositive("vel"))
        .setLastResort(topic == null ? null : Objects.requireNonNullElse(deviceOf(topic), topic));
    return type.equals(LOCATION);
  }
}
