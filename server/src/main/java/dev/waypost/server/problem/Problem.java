package dev.waypost.server.problem;

import dev.waypost.client.WaypostException;
import dev.waypost.cluster.catalog.CatalogUnavailableException;
import dev.waypost.cluster.control.ControlUnavailableException;
import dev.waypost.cluster.doubt.HeldBackException;
import dev.waypost.cluster.feed.ExpiredCursorException;
import dev.waypost.cluster.feed.LostCursorException;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.limit.LimitException;
import dev.waypost.cluster.membership.DiskRoom;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.cluster.recompute.HistoryImports;
import dev.waypost.cluster.recompute.Recomputations;
import dev.waypost.geo.shape.InvalidZoneException;
import dev.waypost.model.Causes;
import dev.waypost.model.MalformedException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A refusal, thrown by any interface of the server. HTTP shows it as an RFC 9457 problem document.
public final class Problem extends WaypostException {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  private final Map<String, Object> extensions = new LinkedHashMap<>();
  private BitSet rows = new BitSet(0);

  public Problem(int status, String detail) {
    super(status, detail);
  }

  public Problem(int status, String detail, Duration retryAfter) {
    super(status, detail, retryAfter);
  }

  public static Problem badRequest(String detail) {
    return new Problem(400, detail);
  }

  public static Problem forbidden(String detail) {
    return new Problem(403, detail);
  }

  public static Problem notFound(String detail) {
    return new Problem(404, detail);
  }

  public static Problem overloaded(String detail) {
    return new Problem(OVERLOADED, detail, Duration.ofSeconds(1));
  }

  public static Problem unavailable(String detail) {
    return new Problem(UNAVAILABLE, detail);
  }

  /// Sorts a failure by who must act. What nobody foresaw is logged, and its text is not passed on.
  public static Problem of(Throwable thrown) {
    Throwable failure = Causes.unwrap(thrown);
    return switch (failure) {
      // Only the binary protocol's clients know shards. To anyone else these mean: try again.
      case WaypostException e when e.status() == MISDIRECTED || e.status() == CANCELLED ->
          new Problem(UNAVAILABLE, detail(e), e.retryAfter());
      case Problem problem -> problem;
      case WaypostException e -> new Problem(e.status(), detail(e), e.retryAfter());
      case LimitException e ->
          (e.isPassing() ? overloaded(detail(e)) : forbidden(detail(e))).with("limit", e.limit());
      case DiskRoom.FullException e -> new Problem(UNAVAILABLE, detail(e), Duration.ofSeconds(2));
      case HistoryImports.NoRoomException e -> overloaded(detail(e));
      case Recomputations.ConflictException e -> new Problem(409, detail(e));
      case DeviceGroups.UnknownException e -> notFound(detail(e));
      case MalformedException e -> badRequest(detail(e));
      case ControlUnavailableException _,
          CatalogUnavailableException _,
          HeldBackException _,
          UnansweredException _,
          PeerException _ ->
          unavailable(detail(failure));
      case InvalidZoneException e -> badRequest(detail(e));
      case ExpiredCursorException e ->
          new Problem(
                  410, detail(e) + "; to go on without them, use the cursor " + e.resumeCursor())
              .with("cursor", e.resumeCursor());
      case LostCursorException e ->
          new Problem(
                  410,
                  detail(e)
                      + ". Read again from the start, or go on from the backup's end with the cursor "
                      + e.resumeCursor())
              .with("backup_taken_at", e.backupTakenAt())
              .with("cursor", e.resumeCursor());
      case TimeoutException _ -> unavailable("the cluster did not answer in time");
      default -> {
        LOG.error("A request failed unexpectedly", failure);
        yield new Problem(500, "the node failed to handle this request; its log has the cause");
      }
    };
  }

  /// Adds a member to the problem document.
  public Problem with(String name, Object value) {
    extensions.put(name, value);
    return this;
  }

  /// The same refusal as a 503.
  public Problem asUnavailable() {
    var same = new Problem(UNAVAILABLE, detail(), retryAfter());
    same.extensions.putAll(extensions);
    return same;
  }

  /// Says that a batch was refused only for the rows that begin at these offsets.
  public Problem concerning(BitSet offsets) {
    rows = offsets;
    return this;
  }

  /// Empty unless some rows of a batch are the reason.
  public BitSet rows() {
    return rows;
  }

  /// Whether certain rows are refused for their operator's limit or full spool, and not for load.
  public boolean refusesSomeRows() {
    return status() == OVERLOADED && !rows.isEmpty();
  }

  /// Whether it is a limit of the operator's that refuses.
  public boolean namesLimit() {
    return extensions.containsKey("limit");
  }

  public String detail() {
    return detail(this);
  }

  public Map<String, Object> document() {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("type", "about:blank");
    document.put("title", HttpResponseStatus.valueOf(status()).reasonPhrase());
    document.put("status", status());
    document.put("detail", detail());
    document.putAll(extensions);
    return document;
  }

  /// Refusals are routine under overload, and nobody reads their stacks.
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  private static String detail(Throwable failure) {
    return String.valueOf(failure.getMessage());
  }
}
