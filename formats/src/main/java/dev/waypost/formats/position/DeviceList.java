package dev.waypost.formats.position;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.CsvReader;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.text.HeaderRule;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.Slice;
import dev.waypost.formats.value.TypedIds;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Reads the ids in the device column of a CSV file, as a file of positions would give them.
public final class DeviceList {
  private DeviceList() {}

  /// @throws FormatException at the first bad row, since a list with one missing is another list
  public static List<String> read(InputStream bytes) throws IOException {
    FieldNames<PositionField> names = PositionField.NAMES.with(Map.of());
    var csv =
        new CsvReader(
            TextInput.open(bytes),
            PositionReader.MAX_ROW_CHARS,
            new HeaderRule<>(
                names,
                fields -> fields.contains(PositionField.DEVICE),
                (_, _) -> false,
                PositionField.OPERATOR,
                List.of(PositionField.DEVICE)));
    if (!csv.findHeader()) {
      throw csv.header().isEmpty()
          ? new FormatException("it is empty")
          : FieldNames.badHeader("found no device column: name one 'device'", csv.header());
    }
    Set<String> ids = new LinkedHashSet<>();
    try {
      while (csv.next()) {
        ids.add(idIn(csv, names));
      }
    } catch (FormatException e) {
      throw new FormatException("line " + csv.line() + ": " + e.getMessage());
    }
    return List.copyOf(ids);
  }

  private static String idIn(CsvReader csv, FieldNames<PositionField> names) throws IOException {
    if (csv.mayBeComment()) {
      throw new FormatException(CsvReader.COMMENT_OR_ROW);
    }
    if (csv.mayHaveOtherDelimiter()) {
      throw new FormatException(
          "this may be several values in one cell: separate them as the header does, or put quotes round the id");
    }
    Slice id =
        CsvWriter.unguard(
            csv.field(names.choose(csv.header()).getOrDefault(PositionField.DEVICE, 0)));
    Numbers.requireAllDigits(id, "device");
    if (id.isEmpty()) {
      throw new FormatException("device is missing");
    }
    if (id.toString().startsWith("```")) {
      throw new FormatException("this looks like the end of a block of Markdown: delete it");
    }
    return TypedIds.usualSpelling(id.toString());
  }
}
