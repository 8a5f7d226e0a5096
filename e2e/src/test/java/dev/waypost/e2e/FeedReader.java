package dev.waypost.e2e;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/// Follows a feed from its start, in small pages.
final class FeedReader {
  private static final JsonMapper JSON = new JsonMapper();

  final List<JsonNode> followed = new CopyOnWriteArrayList<>();

  private final FutureTask<Boolean> following;
  private volatile boolean settled;

  /// @param field where a page has its items
  FeedReader(HttpApi http, String path, String field) {
    following = new FutureTask<>(() -> follow(http, path, field));
    Thread.startVirtualThread(following);
  }

  /// Reads to the end, and returns every item.
  List<JsonNode> finish() throws ExecutionException, InterruptedException {
    settled = true;
    following.get();
    return followed;
  }

  private boolean follow(HttpApi http, String path, String field) throws IOException {
    String cursor = "start";
    for (boolean last = false, caughtUp = false; !(last && caughtUp); ) {
      last = settled;
      JsonNode page =
          JSON.readTree(
              http.get(
                  HttpApi.path(path, "limit", "97", "wait", last ? "0" : "1", "cursor", cursor)));
      page.required(field).forEach(followed::add);
      cursor = page.required("cursor").asText();
      caughtUp = page.required("caught_up").asBoolean();
    }
    return true;
  }
}
