package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import dev.waypost.formats.position.DeviceList;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.value.TypedIds;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "groups", description = "Keep groups of devices, for alerts, sinks and visits.")
final class GroupsCommand {
  /// The group that a command is about.
  static class One {
    @Parameters(index = "0", paramLabel = "NAME", description = "The group.")
    String name;

    @Mixin private OperatorOption operator;
    @Mixin ClusterOptions cluster;

    String path() {
      return HttpApi.path("/v1/groups/" + HttpApi.escape(name), "operator", operator.name());
    }
  }

  /// A group and some devices.
  static final class Devices extends One {
    @Parameters(index = "1..*", paramLabel = "DEVICE", description = "The devices' ids.")
    private List<String> ids = new ArrayList<>();

    @Option(
        names = "--file",
        paramLabel = "FILE",
        description =
            "Also those in the device column of this CSV file, or of - for standard input.")
    private @Nullable Path file;

    private List<String> read() throws IOException, InterruptedException {
      List<String> all = new ArrayList<>(TypedIds.bothSpellings(ids));
      if (file != null) {
        all.addAll(InputFile.read(file, input -> DeviceList.read(input.stream())));
      }
      return all;
    }

    void change(String method, String field) throws IOException, InterruptedException {
      Map<String, List<String>> body = Map.of(field, read());
      try (var client = cluster.connect()) {
        HttpApi.Response answer = Answers.send(client.http(), method, path(), body);
        if (answer.status() == 202) {
          System.err.println("The change is saved, but some shard has yet to go by it.");
        }
        long size = Answers.parse(answer.body()).required("size").asLong();
        System.err.println("Group '" + name + "' has " + Words.count(size, "device") + ".");
      }
    }
  }

  @Command(description = "Make a group, or replace all of its devices. It may have none.")
  void set(@Mixin Devices devices) throws IOException, InterruptedException {
    devices.change("PUT", "devices");
  }

  @Command(description = "Put devices into a group.")
  void add(@Mixin Devices devices) throws IOException, InterruptedException {
    devices.change("PATCH", "add");
  }

  @Command(description = "Take devices out of a group.")
  void remove(@Mixin Devices devices) throws IOException, InterruptedException {
    devices.change("PATCH", "remove");
  }

  @Command(description = "Delete a group that no sink uses.")
  void delete(@Mixin One group) {
    try (var client = group.cluster.connect()) {
      client.http().delete(group.path());
    }
  }

  @Command(description = "Print each group, with its size, as a line of JSON.")
  void list(@Mixin OperatorOption operator, @Mixin ClusterOptions cluster) throws IOException {
    Answers.list(cluster, HttpApi.path("/v1/groups", "operator", operator.name()), "groups");
  }

  @Command(description = "Print a group's devices as CSV.")
  void show(@Mixin One group) throws IOException {
    try (var client = group.cluster.connect();
        OutputStream out = Output.open()) {
      var devices = Answers.parse(client.http().get(group.path())).required("devices");
      var csv = new CsvWriter(out);
      csv.row("device");
      for (var device : devices) {
        csv.row(device.asText());
      }
      csv.flush();
    }
  }
}
