package dev.waypost.fleet.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/// One operator's zones and devices in one town.
///
/// Zones stand on a jittered lattice that is three times as fine at the centre as at the rim. Each
/// is made from the seed when asked for, so 20M zones take no memory. Thread-safe once built.
public final class District {
  private static final double CENTRE_PITCH = 0.5;
  private static final double LARGEST_RADIUS_METERS = 400;
  private static final double PORT_LARGEST_RADIUS_METERS = 1_250;
  private static final int[] LINGER_SECONDS = {0, 0, 0, 60, 120, 300, 600};
  private static final int TOWN_LOT = -1;

  /// Depots' lots are numbered downwards from here.
  private static final int FIRST_DEPOT_LOT = -2;

  private static final int DEVICES_PER_DEPOT = 30;
  private static final int DEPOTS_IN_A_ROW = 8;
  private static final double DEPOT_PITCH_METERS = 2_000;

  /// How many of each thing a district has. Buffering devices come after the ordinary ones.
  public record Census(int zones, int devices, int bufferingDevices) {}

  private final long seed;
  private final String operator;
  private final int number;
  private final Town town;
  private final Census census;
  private final boolean port;
  private final int side;
  private final double halfWidthMeters;
  private final Map<Integer, List<Long>> editTimes = new ConcurrentHashMap<>();

  private final List<Depot> depots = new ArrayList<>();

  /// Only the zones that most of the devices come near: the town's own, and all of a port's.
  private final Map<Integer, Fence> drawn = new ConcurrentHashMap<>();

  District(long seed, String operator, int number, Town town, Census census, boolean port) {
    this.seed = seed;
    this.operator = operator;
    this.number = number;
    this.town = town;
    this.census = census;
    this.port = port;
    side = (int) Math.ceil(Math.sqrt(census.zones()));
    double pitchMeters = new Dice(seed).logBetween(400, 1_200);
    halfWidthMeters = port ? 1_500 : Math.min(35_000, side * pitchMeters / 2);
  }

  public String operator() {
    return operator;
  }

  /// Counts this operator's districts from 0.
  public int number() {
    return number;
  }

  public Town town() {
    return town;
  }

  public Census census() {
    return census;
  }

  public boolean isPort() {
    return port;
  }

  public int allDevices() {
    return census.devices() + census.bufferingDevices();
  }

  public List<Depot> depots() {
    return depots;
  }

  /// They stand east of the town, away from all other zones. To be called before it is used.
  void addDepots() {
    int count =
        Math.clamp(census.devices() / DEVICES_PER_DEPOT, 1, DEPOTS_IN_A_ROW * DEPOTS_IN_A_ROW);
    for (int i = 0; i < count; i++) {
      int row = i / DEPOTS_IN_A_ROW;
      depots.add(
          new Depot(
              Dice.derive(seed, FIRST_DEPOT_LOT - i),
              "depot" + number + "-" + i,
              halfWidthMeters + DEPOT_PITCH_METERS * (1 + i % DEPOTS_IN_A_ROW),
              DEPOT_PITCH_METERS * row));
    }
  }

  long deviceSeed(int device) {
    return Dice.derive(~seed, device);
  }

  public Lot lot(int lot) {
    Dice dice = new Dice(Dice.derive(seed, lot));
    int row = lot / side;
    double x = place(lot % side + dice.nextDouble());
    double y = place(row + dice.nextDouble());
    if (port) {
      return new Lot(lot, Fence.Kind.SITE, x, y, dice.logBetween(25, PORT_LARGEST_RADIUS_METERS));
    }
    double kind = dice.nextDouble();
    double size = dice.nextDouble();
    double skewed = size * size;
    if (kind < 0.65) {
      return new Lot(lot, Fence.Kind.SITE, x, y, 25 + 225 * skewed);
    } else if (kind < 0.85) {
      return new Lot(lot, Fence.Kind.CIRCLE, x, y, 25 + 175 * skewed);
    } else if (kind < 0.9) {
      return new Lot(lot, Fence.Kind.CORRIDOR, x, y, LARGEST_RADIUS_METERS * (0.4 + 0.6 * size));
    }
    return new Lot(lot, Fence.Kind.DOCK, x, y, 11);
  }

  /// Another lot a short drive away.
  public Lot lotNear(int lot, Dice dice) {
    int reach = port ? side / 3 + 1 : 5;
    int column = reflect(lot % side + dice.nextInt(-reach, reach + 1));
    int row = reflect(lot / side + dice.nextInt(-reach, reach + 1));
    int next = row * side + column;
    return lot(next < census.zones() && next != lot ? next : (lot + 1) % census.zones());
  }

  /// The one very large zone, over the middle of the town.
  public Lot townLot() {
    return new Lot(TOWN_LOT, Fence.Kind.TOWN, 0, 0, halfWidthMeters * 0.4);
  }

  /// Every lot, the town's own included.
  public void forEachLot(Consumer<Lot> action) {
    forEachLotNear(-halfWidthMeters, -halfWidthMeters, halfWidthMeters, halfWidthMeters, action);
  }

  /// At least the lots whose zones ever touch the box.
  public void forEachLotNear(
      double west, double south, double east, double north, Consumer<Lot> action) {
    double reach = Lot.reachMeters(port ? PORT_LARGEST_RADIUS_METERS : LARGEST_RADIUS_METERS);
    int firstColumn = cell(west - reach);
    int lastColumn = cell(east + reach);
    int lastRow = cell(north + reach);
    for (int row = cell(south - reach); row <= lastRow; row++) {
      int last = Math.min(row * side + lastColumn, census.zones() - 1);
      for (int lot = row * side + firstColumn; lot <= last; lot++) {
        action.accept(lot(lot));
      }
    }
    if (!port) {
      action.accept(townLot());
    }
    for (int i = 0; i < depots.size() && east >= halfWidthMeters; i++) {
      depots.get(i).lots(FIRST_DEPOT_LOT - i * Depot.MOST_ZONES).forEach(action);
    }
  }

  public Fence fence(Lot lot) {
    if (lot.kind() == Fence.Kind.DEPOT) {
      int index = FIRST_DEPOT_LOT - lot.number();
      return depots.get(index / Depot.MOST_ZONES).fence(index % Depot.MOST_ZONES);
    }
    return port || lot.number() == TOWN_LOT
        ? drawn.computeIfAbsent(lot.number(), _ -> draw(lot))
        : draw(lot);
  }

  /// Adds an edit, in time order and before any fence is drawn. Returns its revision's index.
  int addEdit(int lot, long timeMillis) {
    List<Long> times = editTimes.computeIfAbsent(lot, _ -> new ArrayList<>());
    times.add(timeMillis);
    return times.size();
  }

  private Fence draw(Lot lot) {
    long lotSeed = Dice.derive(seed, lot.number());
    List<Long> edits = editTimes.getOrDefault(lot.number(), List.of());
    List<Fence.Revision> revisions = new ArrayList<>(edits.size() + 1);
    for (int i = 0; i <= edits.size(); i++) {
      Outline outline = lot.draw(Dice.derive(lotSeed, 0), Lot.sizeOfRevision(i));
      revisions.add(new Fence.Revision(i == 0 ? Fence.ALWAYS : edits.get(i - 1), outline));
    }
    if (lot.number() == TOWN_LOT) {
      return new Fence("town-" + number, lot.kind(), 0, revisions);
    }
    int linger = LINGER_SECONDS[(int) (Dice.unit(lotSeed, 1) * LINGER_SECONDS.length)];
    return new Fence("z" + number + "-" + lot.number(), lot.kind(), linger, revisions);
  }

  /// From a lattice coordinate in [0, side] to metres.
  private double place(double lattice) {
    double u = 2 * lattice / side - 1;
    return halfWidthMeters * (port ? u : u * (CENTRE_PITCH + (1 - CENTRE_PITCH) * Math.abs(u)));
  }

  /// The row or column that holds a coordinate: the inverse of [#place].
  private int cell(double meters) {
    double v = meters / halfWidthMeters;
    double a = 1 - CENTRE_PITCH;
    double root = Math.sqrt(CENTRE_PITCH * CENTRE_PITCH + 4 * a * Math.abs(v));
    double u = port ? v : Math.copySign((root - CENTRE_PITCH) / (2 * a), v);
    return Math.clamp((long) Math.floor((u + 1) * side / 2), 0, side - 1);
  }

  private int reflect(int cell) {
    return Math.clamp(cell < side ? Math.abs(cell) : 2L * (side - 1) - cell, 0, side - 1);
  }
}
