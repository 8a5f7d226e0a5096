package dev.waypost.formats.zone;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.waypost.model.Degrees;
import dev.waypost.model.Ids;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/// Gives ids to the zones of one file that have none, the same at each import.
///
/// The id is the name, so that a zone which is redrawn and imported again is the same zone. Without
/// a name, or with one that the file has used, a hash of the shape stands in or is added. No two
/// zones get one id, since the second would silently replace the first.
final class ZoneIds {
  /// The member in which `zones import` tells a node that a Feature's id was made of its name.
  static final String BY_SHAPE = "id_by_shape";

  private static final int HASH_DIGITS = 10;
  private static final int SUFFIX_BYTES = 2 * HASH_DIGITS + 2;

  /// Hashes, to keep this small for millions of zones. A collision only lengthens an id.
  private final LongSet used = new LongOpenHashSet();

  private final Long2IntOpenHashMap copies = new Long2IntOpenHashMap();

  /// Notes an id, and tells whether it is new.
  boolean claim(String operator, String id) {
    return used.add(key(operator, id));
  }

  /// Notes that an id goes with a name and a shape, and tells whether both are new to it.
  boolean claimPlace(String operator, String id, @Nullable String name, @Nullable Geometry shape) {
    if (name == null || shape == null) {
      return false;
    }
    boolean renamed = claim(operator, id + '\n' + name);
    boolean moved = claim(operator, id + '\r' + hash(shape));
    return renamed && moved;
  }

  private static long key(String operator, String id) {
    return Hashing.xxh3_64()
        .hashStream()
        .putString(operator)
        .putString(ZoneSpelling.usual(id))
        .getAsLong();
  }

  /// Null for a name that cannot be an id.
  static ZoneReader.@Nullable Naming naming(@Nullable String name, Geometry geometry) {
    String stem = name == null ? "" : name.replaceAll("[\\s\\p{Cc}]+", " ").strip();
    return stem.isEmpty() || stem.getBytes(UTF_8).length > Ids.MAX_BYTES - SUFFIX_BYTES
        ? null
        : new ZoneReader.Naming(stem, stem + "-" + hash(geometry));
  }

  /// From the member [#BY_SHAPE].
  static ZoneReader.@Nullable Naming naming(@Nullable String byShape) {
    int end = byShape == null ? 0 : byShape.length() - HASH_DIGITS - 1;
    return byShape == null || end <= 0
        ? null
        : new ZoneReader.Naming(byShape.substring(0, end), byShape);
  }

  String assign(String operator, ZoneReader.@Nullable Naming naming, Geometry geometry) {
    if (naming != null && claim(operator, naming.name())) {
      return naming.name();
    }
    String hashed = naming != null ? naming.byShape() : "zone-" + hash(geometry);
    return claim(operator, hashed) ? hashed : hashed + "-" + (2 + copies.addTo(key("", hashed), 1));
  }

  private static String hash(Geometry geometry) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    for (Coordinate point : geometry.getCoordinates()) {
      hash.putInt(Degrees.toE7(point.x)).putInt(Degrees.toE7(point.y));
    }
    return HexFormat.of().toHexDigits(hash.getAsLong(), HASH_DIGITS);
  }
}
