package dev.waypost.formats.position;

import static dev.waypost.formats.FormatException.quote;
import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.Hemispheres;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.Slice;
import dev.waypost.formats.value.TypedIds;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Ids;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// Turns the text of one position's fields into a row. Every format goes through here, so a value
/// means the same in all of them. Reused from row to row; an ordinary row allocates nothing.
public final class PositionBuilder {
  /// No edit takes longer to reach a shard that saves rows. A later `received_at` is the sender's.
  private static final long MOST_MOVED_MILLIS = 60_000;

  private static final int FIELDS = PositionField.values().length;
  private static final int UNSET = Integer.MAX_VALUE;
  private static final int MOST_RESPELLED = 20;
  private static final double MPS_PER_KMH = 1 / 3.6;
  private static final double MPS_PER_MPH = 0.44704;

  /// As databases, NMEA, loggers and spreadsheets have it. Loggers' other words, such as SPS and
  /// DGPS, name kinds of fix.
  private static final String[] INVALID = {
    "false", "f", "no", "n", "v", "void", "invalid", "none", "no fix", "nofix", "no_fix", "no-fix",
    "falsch", "faux", "falso"
  };

  private PositionOptions options;
  private RowTimes times;
  private byte[] defaultOperator;
  private final Set<String> respelled = new LinkedHashSet<>();
  private final Slice view = new Slice();
  private final ByteWriter key = new ByteWriter(64);
  private final ByteWriter operatorBytes = new ByteWriter(32);
  private final ByteWriter deviceBytes = new ByteWriter(32);

  // The fields' text is copied here, since a parser reuses its buffer for the next value.
  private char[] chars = new char[128];
  private int used;
  private final int[] starts = new int[FIELDS];
  private final int[] ends = new int[FIELDS];
  private final int[] ranks = new int[FIELDS];
  private boolean hasEmptyPlace;

  private String operatorSource = "the field \"operator\"";
  private long untimedRows;
  private long presumedMillis = ABSENT;
  private boolean replaying;
  private boolean exactId;

  /// A receiver's port that the row gives as its device. Any other name for the device outranks it.
  private @Nullable String port;

  private boolean portIsRefused;

  /// The device if neither the row nor the options name one.
  private @Nullable String lastResort;

  public PositionBuilder(PositionOptions options) {
    this.options = options;
    times = new RowTimes(options);
    exactId = options.hasExactIds();
    defaultOperator = Ids.encode("operator", options.operator());
    clear();
  }

  /// For the first row of another message, which learns nothing from those before it.
  void startOver(PositionOptions next) {
    if (!next.operator().equals(options.operator())) {
      defaultOperator = Ids.encode("operator", next.operator());
    }
    options = next;
    times = new RowTimes(next);
    exactId = next.hasExactIds();
    clear();
  }

  public void clear() {
    used = 0;
    port = null;
    portIsRefused = false;
    lastResort = null;
    Arrays.fill(ranks, UNSET);
    hasEmptyPlace = false;
  }

  /// Null or blank text leaves the field as it is.
  public PositionBuilder set(PositionField field, @Nullable String text) {
    if (text != null) {
      set(field, 0, Slice.of(text));
    }
    return this;
  }

  PositionBuilder setIfAbsent(PositionField field, @Nullable String text) {
    return has(field) ? this : set(field, text);
  }

  void setLastResort(@Nullable String device) {
    lastResort = device;
  }

  boolean hasPort() {
    return port != null;
  }

  void demoteDeviceToPort() {
    port = text(PositionField.DEVICE).toString();
    ranks[PositionField.DEVICE.ordinal()] = UNSET;
  }

  void refusePortAsDevice() {
    portIsRefused = true;
  }

  /// Keeps the value unless the field has one under a better name. It is trimmed, unless it is an
  /// id from a program. That too is trimmed if it holds a control character, such as a modem's line
  /// end, since it can be no id as it is.
  void set(PositionField field, int rank, Slice text) {
    int i = field.ordinal();
    int start = text.start();
    int end = text.end();
    if (!text.trim().isEmpty()
        && field == PositionField.DEVICE
        && exactId
        && !holdsControl(text.array(), start, text.start())
        && !holdsControl(text.array(), text.end(), end)) {
      text.wrap(text.array(), start, end);
    }
    int length = text.length();
    if (length == 0) {
      setEmpty(field, rank);
    }
    if (length == 0 || rank > ranks[i] || (hasEmptyPlace && field.isAxis(rank))) {
      return;
    }
    if (field == PositionField.DEVICE
        && text.charAt(0) == '/'
        && text.toString().startsWith("/dev/")) {
      port = text.toString();
      return;
    }
    if (used + length > chars.length) {
      chars = Arrays.copyOf(chars, 2 * (used + length));
    }
    System.arraycopy(text.array(), text.start(), chars, used, length);
    starts[i] = used;
    used += length;
    ends[i] = used;
    ranks[i] = rank;
  }

  /// A row that has its coordinates under a name, and leaves them empty, has no fix. Its `x` and
  /// `y` are then something else, such as an accelerometer's.
  void setEmpty(PositionField field, int rank) {
    if ((field == PositionField.LAT || field == PositionField.LON) && !field.isAxis(rank)) {
      hasEmptyPlace = true;
      for (PositionField each : List.of(PositionField.LAT, PositionField.LON)) {
        if (each.isAxis(ranks[each.ordinal()])) {
          ranks[each.ordinal()] = UNSET;
        }
      }
    }
  }

  private static boolean holdsControl(char[] text, int from, int to) {
    for (int i = from; i < to; i++) {
      if (text[i] < ' ') {
        return true;
      }
    }
    return false;
  }

  /// Says whether our own export has quoted the device, which is then as exact as a program's.
  void setExactId(boolean quoted) {
    exactId = quoted || options.hasExactIds();
  }

  /// Says which column holds the operator, for refusals.
  void setOperatorColumn(String name) {
    operatorSource = "the column " + quote(name);
  }

  /// Whether a refusal casts doubt on a file's whole column, and so ends its reading.
  boolean endsReading(MalformedException refusal) {
    return options.isFile() && refusal instanceof FormatException.Unsettled && !times.arePlain();
  }

  /// The first ids that were not taken as the file has them.
  Set<String> respelled() {
    return respelled;
  }

  long untimedRows() {
    return untimedRows;
  }

  long presumedMillis() {
    return presumedMillis;
  }

  /// See [PositionReader#forReplay].
  void forReplay() {
    replaying = true;
  }

  /// Whether the row is one that only `replay` has a use for, or that only gives [#presumedMillis].
  boolean isPassedOver() {
    if (has(PositionField.CLUSTER_EVENT)
        && text(PositionField.CLUSTER_EVENT).isIgnoringCase(PositionCsvWriter.PRESUMED)) {
      presumedMillis =
          replaying ? Math.max(presumedMillis, millis(PositionField.CLUSTER_TIME)) : ABSENT;
      return true;
    }
    return !replaying && event() != ClusterEvent.NONE;
  }

  private ClusterEvent event() {
    if (!has(PositionField.CLUSTER_EVENT)) {
      return ClusterEvent.NONE;
    }
    Slice label = text(PositionField.CLUSTER_EVENT);
    return ClusterEvent.ALL.stream()
        .filter(event -> label.isIgnoringCase(event.label()))
        .findFirst()
        .orElse(ClusterEvent.NONE);
  }

  /// Writes the row.
  ///
  /// @throws dev.waypost.model.MalformedException with the cause, having written nothing
  public void writeTo(PositionWriter out) {
    writeKey();
    long loggedMillis = replaying ? millis(PositionField.CLUSTER_TIME) : ABSENT;
    ClusterEvent event = loggedMillis == ABSENT ? ClusterEvent.NONE : event();

    if (event == ClusterEvent.RETIRED) {
      out.addRetirement(key.array(), loggedMillis, 0);
      return;
    }
    if (event == ClusterEvent.RECLASSIFIED) {
      long editMillis = millis(PositionField.RECEIVED_AT);
      out.addReclassification(
          new Reclassification(key.array(), editMillis, timeMillis(), count(PositionField.FLOOR)),
          loggedMillis,
          0);
      return;
    }
    long timeMillis = timeMillis();
    if (timeMillis == ABSENT && options.isHistory()) {
      throw new MalformedException("history needs a time in every row");
    }
    Rules rules = loggedMillis == ABSENT ? Rules.V3 : rules();
    Hindrance hindrance = loggedMillis == ABSENT ? Hindrance.NONE : hindrance(loggedMillis);
    boolean invalid = isInvalid();
    // A receiver with no fix may leave its place out. The row still fills its place in the
    // sequence.
    boolean placeless = invalid && !hasValue(PositionField.LAT) && !hasValue(PositionField.LON);
    out.add(
        key.array(),
        0,
        count(PositionField.EPOCH),
        count(PositionField.SEQ),
        timeMillis,
        placeless ? 0 : degreesE7(PositionField.LAT, PositionField.LAT_REF, "NS"),
        placeless ? 0 : degreesE7(PositionField.LON, PositionField.LON_REF, "EW"),
        invalid ? Position.NO_FIX_DM : Position.accuracyDm(measure(PositionField.ACCURACY_M)),
        isSpeedGuessed() ? guessedUnit().mark(speedDmps()) : speedDmps(),
        count(PositionField.FLOOR),
        loggedMillis != ABSENT ? loggedMillis : millis(PositionField.RECEIVED_AT));
    if (loggedMillis != ABSENT) {
      out.markLogged(loggedMillis, 0, rules, hindrance);
    }
    untimedRows +=
        timeMillis == ABSENT && !(replaying && hasValue(PositionField.RECEIVED_AT)) ? 1 : 0;
  }

  /// Release 0.3.0 exported a `cluster_time` and no rules.
  private Rules rules() {
    long number = count(PositionField.CLUSTER_RULES);
    return number == ABSENT ? Rules.V3 : Rules.of(number);
  }

  private Hindrance hindrance(long loggedMillis) {
    long receivedMillis = Math.max(loggedMillis, millis(PositionField.RECEIVED_AT));
    return new Hindrance(
        Math.max(0, count(PositionField.CLUSTER_STOOD_MS)),
        Math.max(0, count(PositionField.CLUSTER_LEAD_MS)),
        hasValue(PositionField.CLUSTER_REFUSING),
        receivedMillis - loggedMillis > MOST_MOVED_MILLIS ? 0 : receivedMillis - loggedMillis);
  }

  private boolean isInvalid() {
    if (!has(PositionField.VALID)) {
      return false;
    }
    Slice value = text(PositionField.VALID);
    for (String word : INVALID) {
      if (value.isIgnoringCase(word)) {
        // Python writes this for a value that is not known.
        return !"None".contentEquals(value);
      }
    }
    // A column of numbers with gaps in it is exported as 0.0 and 1.0.
    return Numbers.plain(value, 1) == 0;
  }

  boolean has(PositionField field) {
    return ranks[field.ordinal()] != UNSET;
  }

  private boolean hasValue(PositionField field) {
    return has(field) && !Numbers.isMissing(text(field));
  }

  /// The view is reused.
  Slice text(PositionField field) {
    return view.wrap(chars, starts[field.ordinal()], ends[field.ordinal()]);
  }

  private void writeKey() {
    operatorBytes.clear();
    if (has(PositionField.OPERATOR)) {
      encode(text(PositionField.OPERATOR), "operator", operatorBytes);
      if (options.onlyThatOperator()
          && !Arrays.equals(
              operatorBytes.array(),
              0,
              operatorBytes.size(),
              defaultOperator,
              0,
              defaultOperator.length)) {
        throw new FormatException(
            "%s says %s, but these positions are for operator %s. If it means something else, use --column operator=, or a key with --ignore-operator"
                .formatted(
                    operatorSource,
                    quote(text(PositionField.OPERATOR)),
                    quote(options.operator())));
      }
    } else {
      operatorBytes.raw(defaultOperator);
    }
    Slice device = device();
    Numbers.requireAllDigits(device, "device");
    deviceBytes.clear();
    encode(device, "device", deviceBytes);
    if (!exactId && options.hasDevice() != null && deviceBytes.size() > device.length()) {
      respell(device.toString(), options.hasDevice());
    }
    if (exactId && (device.charAt(0) <= ' ' || device.charAt(device.length() - 1) <= ' ')) {
      String id = device.toString();
      options.paddedIds().note(new String(operatorBytes.toByteArray(), UTF_8), id, id.trim());
    }
    key.clear();
    DeviceKey.write(key, operatorBytes, deviceBytes);
  }

  private Slice device() {
    setIfAbsent(PositionField.DEVICE, options.device())
        .setIfAbsent(PositionField.DEVICE, lastResort);
    if (!has(PositionField.DEVICE) && (port == null || portIsRefused) && has(PositionField.LAT)) {
      set(PositionField.DEVICE, options.lastResort().get());
    }
    if (has(PositionField.DEVICE)) {
      return text(PositionField.DEVICE);
    }
    if (port == null) {
      throw new FormatException("device is missing");
    }
    if (portIsRefused) {
      throw new FormatException(
          "gpsd's device %s is a receiver's port, which other vehicles share: name the vehicle with the topic positions/DEVICE, a Kafka key, ?device= or --device"
              .formatted(quote(port)));
    }
    return Slice.of(port);
  }

  /// Only an id with more than ASCII in it has other spellings.
  private void respell(String device, BiPredicate<String, String> hasDevice) {
    String usual = TypedIds.usualSpelling(device);
    if (!usual.equals(device)
        && !hasDevice.test(new String(operatorBytes.toByteArray(), UTF_8), device)) {
      deviceBytes.clear();
      deviceBytes.raw(Ids.encode("device", usual));
      if (respelled.size() < MOST_RESPELLED) {
        respelled.add(device);
      }
    }
  }

  private static void encode(Slice id, String what, ByteWriter out) {
    for (int i = 0; i < id.length(); i++) {
      char c = id.charAt(i);
      if (c < ' ' || c > '~' || i == Ids.MAX_BYTES) {
        out.clear();
        out.raw(Ids.encode(what, FormatException.requireDecoded(id.toString(), what)));
        return;
      }
      out.u8(c);
    }
  }

  private long count(PositionField field) {
    return hasValue(field) ? Numbers.count(text(field), field.label()) : ABSENT;
  }

  private double measure(PositionField field) {
    if (!has(field)) {
      return Double.NaN;
    }
    boolean dotMayGroup =
        options.isFile()
            && has(PositionField.LAT)
            && Numbers.hasDecimalComma(text(PositionField.LAT));
    return dotMayGroup && hasValue(field)
        ? Numbers.decimal(text(field), field.label(), true).doubleValue()
        : Numbers.measure(text(field), field.label());
  }

  private long millis(PositionField field) {
    return hasValue(field) ? times.millis(text(field), field.label()) : ABSENT;
  }

  private long timeMillis() {
    if (!hasValue(PositionField.DATE)) {
      return millis(PositionField.TIME);
    }
    if (!hasValue(PositionField.TIME)) {
      return millis(PositionField.DATE);
    }
    return times.millis(text(PositionField.DATE).toString(), text(PositionField.TIME));
  }

  private int degreesE7(PositionField field, PositionField side, String hemispheres) {
    if (!hasValue(field)) {
      throw new FormatException(field.label() + " is missing");
    }
    long e7 = Numbers.degreesE7(text(field), field.label(), hemispheres);
    e7 = has(side) ? Hemispheres.signed(e7, field.label(), text(side), hemispheres) : e7;
    return Math.clamp(e7, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /// A file that is sent keeps no such mark, since the node may be of an earlier release.
  private boolean isSpeedGuessed() {
    return hasValue(PositionField.CLUSTER_GUESSED_SPEED) && (replaying || !options.isFile());
  }

  private GuessedSpeed guessedUnit() {
    return text(PositionField.CLUSTER_GUESSED_SPEED).isIgnoringCase(GuessedSpeed.KNOTS.word())
        ? GuessedSpeed.KNOTS
        : GuessedSpeed.MPS;
  }

  private int speedDmps() {
    int speed = speedDmps(PositionField.SPEED_MPS, 1);
    speed = speed != UNKNOWN ? speed : speedDmps(PositionField.SPEED_KMH, MPS_PER_KMH);
    speed = speed != UNKNOWN ? speed : speedDmps(PositionField.SPEED_MPH, MPS_PER_MPH);
    return speed != UNKNOWN
        ? speed
        : speedDmps(PositionField.SPEED_KNOTS, GuessedSpeed.MPS_PER_KNOT);
  }

  private int speedDmps(PositionField field, double mpsPerUnit) {
    return Position.speedDmps(measure(field) * mpsPerUnit);
  }
}
