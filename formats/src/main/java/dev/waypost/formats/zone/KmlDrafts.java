package dev.waypost.formats.zone;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.text.Xml;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;

/// Zones from the Placemarks of KML, in any folder. Extended data becomes properties.
final class KmlDrafts implements ZoneDraft.Source {
  private static final Pattern TUPLE_END = Pattern.compile("[^,\\s](\\s++(?!,)|$)");

  private static final int MAX_LINKS = 10_000;
  private static final int MAX_LINK_CHARS = 1_000;

  private final Xml xml;
  private final TextInput text;
  private final Consumer<String> warnings;
  private final KmzCopies copies = new KmzCopies();
  private @Nullable String lastCopy;
  private boolean anyPlacemark;

  /// Where the network links so far lead.
  private final Set<String> links = new LinkedHashSet<>();

  /// The coordinates of the current Placemark so far. Those past the limits are not kept.
  private long vertices;

  private long coordinateChars;

  KmlDrafts(TextInput text, Consumer<String> warnings) throws IOException {
    this.text = text;
    this.warnings = warnings;
    xml =
        new Xml(
            text,
            List.of("kml", "Document", "Folder", "Style", "StyleMap"),
            "not KML: zones come as GeoJSON, KML or CSV");
  }

  @Override
  public @Nullable ZoneDraft next() throws IOException {
    while (xml.next()) {
      if (xml.name().equals("NetworkLink") && links.size() < MAX_LINKS) {
        String href = textOf("href");
        links.add(href.substring(0, Math.min(href.length(), MAX_LINK_CHARS)));
      } else if (xml.name().equals("Placemark")) {
        anyPlacemark = true;
        ZoneDraft draft = readPlacemark();
        if (!isCopy(draft)) {
          return draft;
        }
      }
    }
    links.removeIf(text::holdsLayer);
    if (!links.isEmpty() && !anyPlacemark) {
      throw new FormatException(
          "this KML only links to a map elsewhere: export it again without the network link");
    }
    for (String link : links) {
      warnings.accept(
          "the network link to %s is not followed: any zones there are left out"
              .formatted(FormatException.quote(link)));
    }
    links.clear();
    return null;
  }

  /// A layer that a link leads to is part of the map, whatever it repeats.
  private boolean isCopy(ZoneDraft draft) {
    String layer = text.layerPath(xml.documentsBefore());
    if (layer == null) {
      return false;
    }
    KmzCopies.Likeness likeness = copies.compare(xml.documentsBefore(), draft);
    if (likeness == KmzCopies.Likeness.NONE
        || links.contains(layer)
        || links.contains("./" + layer)) {
      return false;
    }
    if (likeness == KmzCopies.Likeness.DOUBTFUL) {
      draft.fault =
          "an earlier file in this KMZ has a zone of this name here, in another shape: remove %s if it is a backup, or else rename the zone"
              .formatted(FormatException.quote(layer));
      return false;
    }
    if (!layer.equals(lastCopy)) {
      lastCopy = layer;
      warnings.accept(
          "%s in this KMZ is taken for a copy: its zones that repeat those of an earlier file are left out"
              .formatted(FormatException.quote(layer)));
    }
    return true;
  }

  private ZoneDraft readPlacemark() throws IOException {
    ZoneDraft draft = new ZoneDraft(xml.line());
    draft.id = xml.attribute("id");
    String layer = text.layerPath(xml.documentsBefore());
    draft.attached = layer != null && layer.toLowerCase(Locale.ROOT).endsWith(".kmz");
    List<Outline> outlines = new ArrayList<>();
    vertices = 0;
    coordinateChars = 0;
    int depth = xml.depth();
    while (xml.nextBelow(depth)) {
      String element = xml.name();
      switch (element) {
        case "name", "description" -> {
          if (xml.depth() == depth + 1) {
            put(draft, element, xml.text());
          }
        }
        case "SimpleData" -> put(draft, xml.attribute("name"), xml.text());
        case "Data" -> put(draft, xml.attribute("name"), textOf("value"));
        case "Point", "LineString", "LinearRing" ->
            keep(outlines, new Outline(element, List.of(counted(textOf("coordinates")))));
        case "Polygon" -> keep(outlines, new Outline(element, readRings()));
        default -> {}
      }
    }
    try {
      if (isOverLimit()) {
        throw ZoneDraft.tooManyVertices(vertices);
      }
      if (!outlines.isEmpty()) {
        draft.geometry = withoutLabels(outlines.stream().map(Outline::build).toList());
      }
    } catch (FormatException e) {
      draft.fault = e.getMessage();
    }
    return draft;
  }

  /// In KML a point beside a line, too, only says where its name is drawn.
  private static Geometry withoutLabels(List<Geometry> parts) {
    List<Geometry> drawn = parts.stream().filter(part -> part.getDimension() > 0).toList();
    return Geometries.combine(drawn.isEmpty() ? parts : drawn);
  }

  private String counted(String coordinates) {
    vertices += Math.max(1, TUPLE_END.matcher(coordinates).results().count());
    coordinateChars += coordinates.length();
    return coordinates;
  }

  private void keep(List<Outline> outlines, Outline outline) {
    vertices += outline.coordinates().isEmpty() ? 1 : 0;
    if (!isOverLimit()) {
      outlines.add(outline);
    }
  }

  private boolean isOverLimit() {
    return vertices > GeoJsonGeometry.MAX_KEPT || coordinateChars > ZoneDraft.MAX_SHAPE_CHARS;
  }

  /// The outer ring first, wherever it stands.
  private List<String> readRings() throws IOException {
    List<String> rings = new ArrayList<>();
    boolean outer = false;
    int depth = xml.depth();
    while (xml.nextBelow(depth)) {
      switch (xml.name()) {
        case "outerBoundaryIs" -> outer = true;
        case "innerBoundaryIs" -> outer = false;
        case "coordinates" -> {
          String ring = counted(xml.text());
          if (!isOverLimit()) {
            rings.add(outer ? 0 : rings.size(), ring);
          }
        }
        default -> {}
      }
    }
    return rings;
  }

  /// Reads to the end of the current element, for the text of one child.
  private String textOf(String child) throws IOException {
    String found = "";
    int depth = xml.depth();
    while (xml.nextBelow(depth)) {
      found = xml.name().equals(child) ? xml.text() : found;
    }
    return found;
  }

  private static void put(ZoneDraft draft, @Nullable String name, String value) {
    if (name != null && !value.isEmpty()) {
      draft.put(name, value);
    }
  }

  /// A geometry element and the text of its coordinates.
  private record Outline(String element, List<String> coordinates) {
    Geometry build() {
      if (element.equals("Polygon") || element.equals("LinearRing")) {
        List<LinearRing> rings =
            coordinates.stream().map(ring -> Geometries.ring(points(ring))).toList();
        return Geometries.polygon(rings);
      }
      List<Coordinate> points = points(coordinates.getFirst());
      return element.equals("Point") && points.size() == 1
          ? Geometries.FACTORY.createPoint(points.getFirst())
          : Geometries.line(points);
    }

    /// Reads `lon,lat[,altitude]` tuples. Like Google Earth, it allows blanks round the commas.
    private static List<Coordinate> points(String text) {
      List<Coordinate> points = new ArrayList<>();
      var tuples = new StringTokenizer(text.replaceAll("\\s+", " ").replaceAll(" ?, ?", ","));
      while (tuples.hasMoreTokens()) {
        String tuple = tuples.nextToken();
        String[] numbers = tuple.split(",", 4);
        try {
          if (numbers.length < 2 || numbers.length > 3) {
            throw new NumberFormatException();
          }
          points.add(
              Geometries.point(Double.parseDouble(numbers[0]), Double.parseDouble(numbers[1])));
        } catch (NumberFormatException e) {
          throw new FormatException(
              "coordinate " + FormatException.quote(tuple) + " is not lon,lat or lon,lat,altitude");
        }
      }
      return points;
    }
  }
}
