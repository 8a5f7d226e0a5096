package dev.waypost.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/// Reads whole inputs, for tests.
final class Inputs {
  record Positions(List<Position> rows, List<BadRow> refused) {
    List<Long> seqs() {
      return rows.stream().map(Position::seq).toList();
    }

    List<Long> refusedLines() {
      return refused.stream().map(BadRow::line).toList();
    }
  }

  record Zones(List<Zone> zones, List<String> warnings) {
    List<String> ids() {
      return zones.stream().map(Zone::id).toList();
    }
  }

  private Inputs() {}

  static Positions positions(String text) {
    return positions(text, PositionOptions.DEFAULT);
  }

  static Positions positions(String text, PositionOptions options) {
    return positions(new ByteArrayInputStream(text.getBytes(UTF_8)), options);
  }

  static Positions positions(InputStream in, PositionOptions options) {
    List<BadRow> refused = new ArrayList<>();
    var out = new PositionWriter();
    try (var reader = PositionReader.open(in, options, refused::add)) {
      reader.fill(out, Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Positions(decode(out), refused);
  }

  static List<Position> decode(PositionWriter out) {
    List<Position> rows = new ArrayList<>();
    for (PositionCursor row = out.cursor(); row.next(); ) {
      row.validate();
      rows.add(row.toPosition());
    }
    return rows;
  }

  static Zones zones(String text) {
    return zones(text, ZoneOptions.DEFAULT);
  }

  static Zones zones(String text, ZoneOptions options) {
    return zones(new ByteArrayInputStream(text.getBytes(UTF_8)), options);
  }

  static Zones zones(InputStream in, ZoneOptions options) {
    List<String> warnings = new ArrayList<>();
    try {
      return new Zones(ZoneReader.readAll(in, options, warnings::add), warnings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
