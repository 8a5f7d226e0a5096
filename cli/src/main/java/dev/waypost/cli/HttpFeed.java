package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/// A feed that is read in pages of JSON.
///
/// @param path with any parameters that narrow it
/// @param member the list in each page
/// @param noun one of its items
record HttpFeed(String path, String member, String noun) {
  /// Prints each item as a line.
  void print(FeedFlags feed, OperatorOption operator, IncludeOption include, ClusterOptions cluster)
      throws IOException, InterruptedException {
    String cursor;
    long printed = 0;
    try (var client = cluster.connect();
        OutputStream out = Output.open()) {
      cursor = feed.startFor(operator, client);
      JsonNode page;
      do {
        String request =
            HttpApi.path(
                path,
                "operator",
                operator.name(),
                "include",
                include.value(),
                "cursor",
                cursor,
                "limit",
                include.value() == null ? "10000" : "1000");
        String waiting = request + "&wait=" + feed.patience().toSeconds();
        page = Answers.parse(client.http().poll(waiting, request));
        for (JsonNode item : page.required(member)) {
          out.write((item + "\n").getBytes(StandardCharsets.UTF_8));
          printed++;
        }
        out.flush();
        cursor = page.required("cursor").asText();
      } while (feed.passed(cursor, page.required("caught_up").asBoolean()));
    }
    FeedFlags.report(printed, noun, cursor);
  }
}
