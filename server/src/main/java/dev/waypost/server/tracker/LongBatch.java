package dev.waypost.server.tracker;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.http.Call;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.message.MessageReader;
import dev.waypost.server.message.OsmAndJson;
import dev.waypost.server.message.WayIn;
import dev.waypost.server.problem.Problem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/// Saves an OsmAnd batch that does not fit in memory, one part after another. A phone cannot split
/// its batch, and would send it for ever if it were refused.
record LongBatch(Ingest ingest, WayIn way, Call call) {
  private static final int PART_BYTES = 1 << 20;

  /// The parser keeps names and wanted values, which here no limit on the body bounds.
  private static final StreamReadConstraints BOUNDS =
      StreamReadConstraints.builder().maxNameLength(256).maxStringLength(64 << 10).build();

  /// Blocks, and returns how many fixes are saved.
  int save(PositionOptions options, Consumer<String> refused) {
    // What is still unread may be of either kind.
    Duration held = call.turn().handOver();
    List<Credit.Grant> unread =
        List.of(
            ingest.holdUp(call.operator(), false, held),
            ingest.holdUp(call.operator(), true, held));
    JsonFactory json = JsonFactory.builder().streamReadConstraints(BOUNDS).build();
    try (var fixes =
        new OsmAndJson(() -> json.createParser(call.openLongBody()), options, refused)) {
      fixes.requireDevice();
      return saveAll(fixes);
    } catch (MalformedException e) {
      refused.accept(MessageReader.causeOf(e));
      return 0;
    } catch (StreamConstraintsException _) {
      throw new Problem(413, "a name or value in this batch is too long, or too deeply nested");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      unread.forEach(Credit.Grant::cancel);
    }
  }

  private int saveAll(OsmAndJson fixes) throws IOException {
    int saved = 0;
    var part = new PositionWriter();
    for (boolean more = true; more; ) {
      more = fixes.next(part);
      if (!more || part.size() >= PART_BYTES) {
        savePart(part);
        saved += part.rows();
        part.clear();
      }
    }
    return saved;
  }

  /// Waits out an overload, since a refusal would have the phone begin again with the first part.
  private void savePart(PositionWriter part) {
    while (true) {
      try {
        ingest.submit(call, part).join();
        way.saved(part.rows());
        return;
      } catch (CompletionException e) {
        Problem problem = Problem.of(e);
        if (problem.status() != Problem.OVERLOADED
            || problem.namesLimit()
            || problem.refusesSomeRows()
            || !call.isOpen()) {
          throw problem;
        }
        LockSupport.parkNanos(problem.retryAfter().toNanos());
      }
    }
  }
}
