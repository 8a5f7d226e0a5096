package dev.waypost.comparisons;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** positions.csv in memory, by column. Columns are found by name; fields are not quoted. */
final class Positions {
  final int size;
  final List<String> operatorNames = new ArrayList<>();

  /** "operator/device", so that two operators may use one device name. */
  final List<String> deviceNames = new ArrayList<>();

  final int[] operator, device;
  final long[] seq, time;
  final double[] lat, lon;

  Positions(Path dir) throws IOException {
    Path file = dir.resolve("positions.csv");
    try (Stream<String> lines = Files.lines(file)) {
      size = (int) lines.filter(line -> !line.isBlank()).count() - 1;
    }
    operator = new int[size];
    device = new int[size];
    seq = new long[size];
    time = new long[size];
    lat = new double[size];
    lon = new double[size];
    Map<String, Integer> operators = new HashMap<>(), devices = new HashMap<>();
    try (BufferedReader in = Files.newBufferedReader(file)) {
      List<String> header = List.of(in.readLine().split(",", -1));
      int[] at =
          Stream.of("operator", "device", "seq", "time", "lat", "lon")
              .mapToInt(
                  name -> {
                    if (!header.contains(name))
                      throw new IllegalArgumentException("no column " + name);
                    return header.indexOf(name);
                  })
              .toArray();
      int i = 0;
      for (String line; (line = in.readLine()) != null; ) {
        if (line.isBlank()) continue;
        String[] f = line.split(",", -1);
        operator[i] = number(operators, operatorNames, f[at[0]]);
        device[i] = number(devices, deviceNames, f[at[0]] + "/" + f[at[1]]);
        seq[i] = Long.parseLong(f[at[2]]);
        time[i] = Long.parseLong(f[at[3]]);
        lat[i] = Double.parseDouble(f[at[4]]);
        lon[i] = Double.parseDouble(f[at[5]]);
        i++;
      }
    }
  }

  private static int number(Map<String, Integer> numbers, List<String> names, String name) {
    return numbers.computeIfAbsent(
        name,
        key -> {
          names.add(key);
          return names.size() - 1;
        });
  }
}
