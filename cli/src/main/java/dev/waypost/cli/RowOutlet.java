package dev.waypost.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.client.HttpApi;
import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.formats.position.PositionJson;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/// Where `send` puts its rows.
interface RowOutlet extends AutoCloseable {
  /// The writer may be cleared as soon as this returns.
  void send(PositionWriter rows) throws IOException;

  /// Waits until all that was sent is saved.
  default void flush() {}

  @Override
  default void close() {}

  /// For rows that are to be judged.
  static RowOutlet live(WaypostClient client) {
    PositionSender sender = client.newSender();
    return new RowOutlet() {
      @Override
      public void send(PositionWriter rows) {
        var _ = sender.send(rows);
      }

      @Override
      public void flush() {
        sender.flush();
      }

      @Override
      public void close() {
        sender.close();
      }
    };
  }

  /// For rows that are only to be saved. Each batch is saved before the next is taken.
  static RowOutlet history(HttpApi http) {
    return rows -> {
      var body = new ByteArrayOutputStream();
      try (JsonGenerator json = PositionJson.generator(body)) {
        json.writeStartArray();
        for (PositionCursor row = rows.cursor(); row.next(); ) {
          PositionJson.write(row.toPosition(), json);
        }
        json.writeEndArray();
      }
      if (rows.rows() > 0) {
        http.send("POST", "/v1/positions?history=true", "application/json", body.toByteArray());
      }
    };
  }
}
