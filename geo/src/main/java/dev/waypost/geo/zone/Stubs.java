package dev.waypost.geo.zone;

import static dev.waypost.geo.zone.Revisions.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.AlertIds;
import java.util.HexFormat;
import java.util.OptionalInt;

/// What a compaction leaves of an erased operator's revisions: bare deletions, under a hash of each
/// zone's id. A later zone with that id goes on with their numbers, so that no alert's id is used
/// again. No edit changes a stub.
public final class Stubs {
  private static final String PREFIX = "\u007ferased:";
  private static final int HASH_BYTES = 16;

  private Stubs() {}

  /// The record that takes a revision's place.
  public static byte[] recordFor(Revisions revisions, int revision) {
    String operator = revisions.operator(revision);
    String id = revisions.id(revision);
    return ZoneCodec.encode(
        Zone.deletion(operator, isStub(revisions, revision) ? id : idFor(operator, id)));
  }

  public static boolean isStub(Revisions revisions, int revision) {
    int zone = revisions.zone(revision);
    return revisions.deleted(zone)
        && revisions.deleted(revisions.latest(zone))
        && revisions.id(zone).startsWith(PREFIX);
  }

  /// The number of the last erased revision with the id of this record, or 0.
  public static int lastNumber(Revisions revisions, long record) {
    String operator = ZoneCodec.operator(revisions.records(), record);
    int stub = revisions.find(operator, idFor(operator, ZoneCodec.id(revisions.records(), record)));
    return stub != NONE && isStub(revisions, stub) ? revisions.number(revisions.latest(stub)) : 0;
  }

  /// An operator's last revision up to a version, unless that is a stub already. It reads a row for
  /// each of the operator's zones.
  public static OptionalInt lastUnerased(
      Revisions revisions, OperatorZones operator, long version) {
    ZoneView view = ZoneView.saved(version);
    return operator.zones().stream().map(zone -> revisions.governing(zone, view)).max().stream()
        .filter(last -> last != NONE && !isStub(revisions, last))
        .findAny();
  }

  private static String idFor(String operator, String id) {
    byte[] hash = AlertIds.sha256().digest((operator + "\n" + id).getBytes(UTF_8));
    return PREFIX + HexFormat.of().formatHex(hash, 0, HASH_BYTES);
  }
}
