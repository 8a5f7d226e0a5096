package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.POST;

import dev.waypost.formats.position.BadRow;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.ApiJson;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.problem.Problem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// `POST /v1/positions`. The whole body is read before any of it is sent on, so a request that is
/// refused for its form has saved nothing.
///
/// @param hasDevice whether an operator has a device of this id; it may block
/// @param saveHistory saves rows that are not to be judged
public record UploadApi(
    Ingest ingest,
    MalformedList malformed,
    BiPredicate<String, String> hasDevice,
    Function<PositionWriter, CompletableFuture<Void>> saveHistory) {
  private static final String PATH = "/v1/positions";

  /// Each row repeats its operator and device, so tiny rows with long implied ids can outgrow the
  /// body that they came in.
  private static final int MAX_ROW_BYTES = 64 << 20;

  private static final int MAX_EXPLAINED_ROWS = 1_000;

  /// The answer lists every malformed row, and must not grow without end.
  private static final int MAX_MALFORMED_RUNS = 100_000;

  private static final int HEAD_BYTES = 2_000;
  private static final byte[] ZIP_MARK = {'P', 'K', 3, 4};

  /// @param moreMalformedLines first and last lines of the malformed rows beyond those explained
  record Answer(
      int saved,
      List<BadRow> malformed,
      @Nullable List<int[]> moreMalformedLines,
      @Nullable List<String> warnings) {}

  private static final byte[] ONE_SAVED = ApiJson.write(new Answer(1, List.of(), null, null));

  /// @param head the start of the body, if it has malformed rows
  private record Parsed(PositionWriter rows, byte[] head, Answer answer) {}

  public void addTo(Routes routes) {
    routes.addDirect(
        POST,
        PATH,
        Scope.SEND,
        call -> call.jsonLater(read(call).thenCompose(parsed -> save(call, parsed))));
    routes.addShortcut(PATH, Scope.SEND, this::saveFlawless);
  }

  /// Takes only JSON in which every row is good. The route explains anything else.
  private CompletableFuture<byte[]> saveFlawless(Caller caller, byte[] body) {
    var rows = new PositionWriter(body.length / 2 + 64);
    if (body[0] == '{') {
      PositionReader.readMessage(
          body,
          malformed.watching(
              "http", PositionOptions.actingFor(caller.operator(), caller.ignoresOperator())),
          rows,
          row -> {
            throw Problem.badRequest(row.cause());
          });
    }
    if (rows.rows() == 0) {
      throw Problem.badRequest("the body holds no JSON position");
    }
    byte[] answer =
        rows.rows() == 1
            ? ONE_SAVED
            : ApiJson.write(new Answer(rows.rows(), List.of(), null, null));
    return ingest.submitWhole(caller, rows).thenApply(_ -> answer);
  }

  private CompletableFuture<Parsed> read(Call call) {
    var spellings = new Spellings();
    Supplier<Parsed> parser = () -> parse(call, spellings);
    return call.parse(parser)
        .thenCompose(
            parsed ->
                spellings
                    .lookUp(hasDevice)
                    .thenCompose(
                        known ->
                            known
                                ? call.parse(parser)
                                : CompletableFuture.completedFuture(parsed)));
  }

  private CompletableFuture<Answer> save(Call call, Parsed parsed) {
    Answer answer = parsed.answer();
    if (answer.saved() == 0) {
      String hint = answer.warnings() == null ? "" : "; " + answer.warnings().getLast();
      throw Problem.badRequest(
              answer.malformed().isEmpty()
                  ? "the body holds no position" + hint
                  : "no row could be read; " + answer.malformed().getFirst())
          .with("malformed", answer.malformed());
    }
    var saved =
        call.flag("history")
            ? saveHistory.apply(parsed.rows())
            : ingest.submit(call, parsed.rows());
    if (answer.malformed().isEmpty()) {
      return saved.thenApply(_ -> answer);
    }
    // A gateway that looks only at the status would never learn of these rows.
    Consumer<String> list =
        malformed.causesOf(call.operatorOrAll(), "http", call.caller().keyId(), parsed.head());
    return saved
        .thenRun(() -> answer.malformed().forEach(row -> list.accept(row.toString())))
        .thenCompose(_ -> malformed.copied())
        .thenApply(_ -> answer);
  }

  private Parsed parse(Call call, Spellings spellings) {
    PositionOptions options =
        malformed
            .watching(
                "http",
                PositionOptions.actingFor(call.operatorOrAll(), call.caller().ignoresOperator()))
            .asFile(spellings::isKnown)
            .withExactIds(call.flag("exact_ids"))
            .asHistory(call.flag("history"));
    byte[] body = call.body();
    if (Arrays.mismatch(body, ZIP_MARK) == ZIP_MARK.length) {
      throw Problem.badRequest("this is a ZIP archive: unpack it, or save a spreadsheet as CSV");
    }
    var rows = new PositionWriter(body.length / 2 + 64);
    List<BadRow> explained = new ArrayList<>();
    List<int[]> unexplained = new ArrayList<>();
    List<String> warnings;
    try (var reader =
        PositionReader.open(
            body,
            options.withDevice(call.param("device")),
            row -> {
              if (explained.size() < MAX_EXPLAINED_ROWS) {
                explained.add(row);
              } else {
                addLine(unexplained, (int) row.line(), explained);
              }
            })) {
      reader.fill(rows, MAX_ROW_BYTES);
      warnings = reader.warnings();
    } catch (IOException e) {
      throw Problem.badRequest("the body cannot be read: " + e.getMessage());
    }
    if (rows.size() >= MAX_ROW_BYTES) {
      throw new Problem(413, "this request holds too many rows; send it in parts");
    }
    return new Parsed(
        rows,
        Arrays.copyOf(body, explained.isEmpty() ? 0 : Math.min(body.length, HEAD_BYTES)),
        new Answer(
            rows.rows(),
            explained,
            unexplained.isEmpty() ? null : unexplained,
            warnings.isEmpty() ? null : warnings));
  }

  /// Lines come in order.
  private static void addLine(List<int[]> runs, int line, List<BadRow> explained) {
    if (!runs.isEmpty() && line <= runs.getLast()[1] + 1) {
      runs.getLast()[1] = line;
    } else if (runs.size() < MAX_MALFORMED_RUNS) {
      runs.add(new int[] {line, line});
    } else {
      throw Problem.badRequest(
              "rows are malformed in over %d places, so none was saved; %s"
                  .formatted(MAX_MALFORMED_RUNS, explained.getFirst()))
          .with("malformed", explained);
    }
  }
}
