package dev.waypost.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/// Which groups of devices to go by.
final class GroupOption {
  @Option(
      names = "--group",
      paramLabel = "NAME",
      description = "Only the devices of this group. May be repeated.")
  private List<String> names = new ArrayList<>();

  List<String> names() {
    return names;
  }
}
