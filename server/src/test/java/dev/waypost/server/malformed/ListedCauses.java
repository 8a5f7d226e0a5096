package dev.waypost.server.malformed;

import java.util.List;

/// Shows a list to the tests of other packages.
public final class ListedCauses {
  private ListedCauses() {}

  public static List<String> of(MalformedList list, String operator) {
    return list.newest(operator, Integer.MAX_VALUE).stream()
        .map(fault -> fault.subject().cause())
        .toList();
  }
}
