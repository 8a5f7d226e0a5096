package dev.waypost.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.formats.position.BadRow;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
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
public final class Inputs {
  public record Positions(List<Position> rows, List<BadRow> refused) {
    public List<Long> seqs() {
      return rows.stream().map(Position::seq).toList();
    }

    public List<Long> refusedLines() {
      return refused.stream().map(BadRow::line).toList();
    }
  }

  public record Zones(List<Zone> zones, List<String> warnings) {
    public List<String> ids() {
      return zones.stream().map(Zone::id).toList();
    }
  }

  private Inputs() {}

  public static Positions positions(String text) {
    return positions(text, PositionOptions.DEFAULT);
  }

  public static Positions positions(String text, PositionOptions options) {
    return positions(new ByteArrayInputStream(text.getBytes(UTF_8)), options);
  }

  public static Positions positions(InputStream in, PositionOptions options) {
    List<BadRow> refused = new ArrayList<>();
    var out = new PositionWriter();
    try (var reader = PositionReader.open(in, options, refused::add)) {
      reader.fill(out, Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Positions(decode(out), refused);
  }

  public static List<Position> decode(PositionWriter out) {
    List<Position> rows = new ArrayList<>();
    for (PositionCursor row = out.cursor(); row.next(); ) {
      row.validate();
      rows.add(row.toPosition());
    }
    return rows;
  }

  public static Zones zones(String text) {
    return zones(text, ZoneOptions.DEFAULT);
  }

  public static Zones zones(String text, ZoneOptions options) {
    return zones(new ByteArrayInputStream(text.getBytes(UTF_8)), options);
  }

  public static Zones zones(InputStream in, ZoneOptions options) {
    List<String> warnings = new ArrayList<>();
    try {
      return new Zones(ZoneReader.readAll(in, options, warnings::add), warnings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
