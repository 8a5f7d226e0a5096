package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpHeaders;
import java.nio.charset.StandardCharsets;

/// Carries the HTTP API's answers to standard output.
final class Answers {
  /// The numbers in a zone's properties keep every digit.
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private Answers() {}

  static JsonNode parse(String answer) throws IOException {
    return JSON.readTree(answer);
  }

  static JsonNode post(HttpApi http, String path, Object body) throws IOException {
    return parse(http.post(path, JSON.writeValueAsString(body)));
  }

  static void put(HttpApi http, String path, Object body) throws IOException {
    send(http, "PUT", path, body);
  }

  static HttpApi.Response send(HttpApi http, String method, String path, Object body)
      throws IOException {
    return http.send(method, path, "application/json", JSON.writeValueAsBytes(body));
  }

  /// Prints an answer of any length as it arrives, and returns whether it has more than one line,
  /// which for CSV means any rows.
  static boolean copy(ClusterOptions cluster, String path) throws IOException {
    try (var client = cluster.connect();
        InputStream in = client.http().stream(path, Answers::warnOfLoss);
        OutputStream out = Output.open()) {
      byte[] chunk = new byte[1 << 16];
      int lines = 0;
      for (int count = read(in, chunk); count >= 0; count = read(in, chunk)) {
        out.write(chunk, 0, count);
        for (int i = 0; i < count && lines < 2; i++) {
          lines += chunk[i] == '\n' ? 1 : 0;
        }
      }
      return lines > 1;
    }
  }

  /// Prints each item of the answer's list as one line of JSON.
  static void list(ClusterOptions cluster, String path, String member) throws IOException {
    try (var client = cluster.connect();
        OutputStream out = Output.open()) {
      for (JsonNode item : parse(client.http().get(path)).required(member)) {
        out.write((item + "\n").getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  private static void warnOfLoss(HttpHeaders answer) {
    answer
        .firstValue("Complete-From")
        .ifPresent(
            time ->
                System.err.printf(
                    "Retention has dropped some of this history. It is complete only from %s.%n",
                    time));
  }

  private static int read(InputStream in, byte[] chunk) throws IOException {
    try {
      return in.read(chunk);
    } catch (IOException e) {
      throw new IOException(
          "the answer broke off, so the output is incomplete: run the command again", e);
    }
  }
}
