package dev.waypost.fleet.drive;

import dev.waypost.client.ClientOptions;
import dev.waypost.formats.position.PositionCsvWriter;
import dev.waypost.formats.position.PositionJson;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/// A gateway that posts to `/v1/positions`. A device keeps to one of its connections, which makes
/// one request at a time, as a tracker does. Thread-safe.
public final class HttpUplink implements Uplink {
  private static final int MAX_QUEUED = 256;
  private static final int MAX_MERGED = 16;

  /// About 3 MB of NDJSON.
  private static final int MAX_REQUEST_POSITIONS = 20_000;

  /// For each connection, a few requests' worth.
  private static final int MAX_QUEUED_POSITIONS = 50_000;

  private record Job(List<Position> positions, CompletableFuture<Void> saved) {}

  private final class Link {
    final BlockingQueue<Job> jobs = new LinkedBlockingQueue<>(MAX_QUEUED);

    /// Encoding large batches on virtual threads would keep all others from running.
    final Thread thread =
        (via == Via.NDJSON || via == Via.CSV ? Thread.ofPlatform().daemon() : Thread.ofVirtual())
            .start(() -> work(jobs));

    volatile CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
  }

  private final ClientOptions options;
  private final Via via;
  private final CompletableFuture<Void> failed = new CompletableFuture<>();
  private final List<Link> links;
  private final int windowPositions;
  private final Semaphore window;

  public HttpUplink(ClientOptions options, Via via, int connections) {
    this.options = options;
    this.via = via;
    windowPositions = MAX_QUEUED_POSITIONS * Math.min(connections, MAX_QUEUED);
    window = new Semaphore(windowPositions);
    links = Stream.generate(Link::new).limit(connections).toList();
  }

  @Override
  public CompletableFuture<Void> send(PositionWriter rows, Duration late)
      throws InterruptedException {
    int reserved = Math.min(rows.rows(), windowPositions);
    while (!window.tryAcquire(reserved, 1, TimeUnit.SECONDS)) {
      failed.getNow(null);
    }
    failed.getNow(null);
    Map<Integer, Job> jobs = new HashMap<>();
    for (var row = rows.cursor(); row.next(); ) {
      jobs.computeIfAbsent(
              Math.floorMod(row.keyHash(), links.size()),
              _ -> new Job(new ArrayList<>(), new CompletableFuture<>()))
          .positions()
          .add(row.toPosition());
    }
    for (var job : jobs.entrySet()) {
      Link link = links.get(job.getKey());
      synchronized (link) {
        link.jobs.put(job.getValue());
        link.last = job.getValue().saved();
      }
    }
    return CompletableFuture.allOf(
            jobs.values().stream().map(Job::saved).toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> window.release(reserved));
  }

  @Override
  public void flush() {
    links.forEach(link -> CompletableFuture.anyOf(link.last, failed).join());
    failed.getNow(null);
  }

  @Override
  public void close() {
    links.forEach(link -> link.thread.interrupt());
  }

  /// Batches that have queued up behind a slow answer leave as one request.
  private void work(BlockingQueue<Job> queue) {
    try (var connection = new BareConnection(options)) {
      while (true) {
        List<Job> jobs = new ArrayList<>(List.of(queue.take()));
        queue.drainTo(jobs, via == Via.PIPELINED ? MAX_QUEUED : MAX_MERGED);
        List<Position> positions = jobs.stream().flatMap(job -> job.positions().stream()).toList();
        if (via == Via.PIPELINED) {
          connection.post(encodeEach(positions));
        } else if (via == Via.SINGLE) {
          for (byte[] body : encodeEach(positions)) {
            connection.post(List.of(body));
          }
        } else {
          for (int from = 0; from < positions.size(); from += MAX_REQUEST_POSITIONS) {
            int to = Math.min(positions.size(), from + MAX_REQUEST_POSITIONS);
            connection.post(List.of(encode(positions.subList(from, to))));
          }
        }
        jobs.forEach(job -> job.saved().complete(null));
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failed.completeExceptionally(e);
      queue.clear();
    }
  }

  private List<byte[]> encodeEach(List<Position> positions) throws IOException {
    List<byte[]> bodies = new ArrayList<>();
    for (Position position : positions) {
      bodies.add(encode(List.of(position)));
    }
    return bodies;
  }

  private byte[] encode(List<Position> positions) throws IOException {
    var body = new ByteArrayOutputStream(160 * positions.size());
    if (via == Via.CSV) {
      var csv = new PositionCsvWriter(body);
      for (Position position : positions) {
        csv.write(position);
      }
      csv.flush();
    } else {
      try (var json = PositionJson.generator(body)) {
        for (Position position : positions) {
          PositionJson.write(position, json);
          json.writeRaw('\n');
        }
      }
    }
    return body.toByteArray();
  }
}
