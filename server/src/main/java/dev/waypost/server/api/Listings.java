package dev.waypost.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.waypost.cluster.query.Page;
import dev.waypost.server.http.Call;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/// What the lists of positions and of visits share. JSON comes in pages. CSV comes whole unless a
/// `limit` is given.
final class Listings {
  static final String CSV = "text/csv; charset=utf-8";
  static final int JSON_PAGE = 1_000;
  static final int MAX_PAGE = 50_000;

  interface Rows<T> {
    void write(T items) throws IOException;
  }

  private Listings() {}

  static <T> void writeAll(Call call, Pager<T> pager, Rows<T> rows) throws IOException {
    boolean paged = call.param("limit") != null;
    String cursor = call.param("cursor");
    BooleanSupplier isUnderWay = () -> call.isUnderWay() && call.isOpen();
    do {
      Page<List<T>> page =
          paged ? pager.page(cursor, limit(call, MAX_PAGE)) : pager.step(cursor, isUnderWay);
      cursor = page.cursor();
      if (paged && cursor != null) {
        call.header("Next-Cursor", cursor);
      }
      for (T step : page.items()) {
        rows.write(step);
      }
    } while (!paged && cursor != null && call.isOpen());
  }

  static Selection select(Call call, String operator) {
    Params.requireInOrder(call, "from", "to");
    return Selection.of(operator)
        .withDevice(Params.id(call, "device"))
        .between(
            requireNonNullElse(Params.millis(call, "from"), Long.MIN_VALUE),
            requireNonNullElse(Params.millis(call, "to"), Long.MAX_VALUE));
  }

  static int limit(Call call, int absent) {
    return call.intParam("limit", absent, 1, MAX_PAGE);
  }
}
