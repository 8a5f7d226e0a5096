package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftHost;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The control group's state machine: the tables, and the outcomes of recent changes.
final class ControlMachine implements Machine {
  private static final int FORMAT = 1;

  /// That of an entry with a [Part]. Release 0.2.0 must stop at one, and not pass over it.
  private static final int PART_FORMAT = 2;

  private static final int PART_BYTES = RaftHost.MAX_ENTRY_BYTES / 3;

  /// A retry follows within seconds, in which the group commits far fewer changes than this.
  private static final int REMEMBERED_OUTCOMES = 8_192;

  /// A change, under an id that is the same in each retry.
  record Proposal(
      String id,
      List<Change.Expectation> expectations,
      List<Row> writes,
      @Nullable String refusalMark) {}

  /// A log entry: a proposal, or a whole view that replaces the tables if it is newer.
  ///
  /// @param term see [VersionGaps]; 0 in entries from before release 0.4.0
  record Entry(int format, @Nullable Proposal proposal, @Nullable ControlView seed, long term) {
    static byte[] of(Proposal proposal, long term) {
      return Json.write(new Entry(FORMAT, proposal, null, term));
    }

    static byte[] of(ControlView seed) {
      return Json.write(new Entry(FORMAT, null, seed, 0));
    }
  }

  /// A log entry with a piece of an [Entry] that is too large for the log. That takes effect with
  /// its last piece, if none is missing.
  private record Part(int format, String id, int number, boolean last, String base64) {}

  /// @param parts those of an entry that is not whole yet; absent from release 0.2.0
  private record Checkpoint(
      int format,
      ControlView view,
      LinkedHashMap<String, Boolean> outcomes,
      @Nullable List<Part> parts) {}

  private final Consumer<ControlView> onChange;
  private final LostRows lost;
  private LinkedHashMap<String, Boolean> outcomes = new LinkedHashMap<>();
  private final List<Part> parts = new ArrayList<>();
  private volatile ControlView view = ControlView.EMPTY;

  ControlMachine(Consumer<ControlView> onChange, LostRows lost) {
    this.lost = lost;
    this.onChange = onChange;
  }

  /// The log entries that make this view the machine's, if it is newer. There is one if that fits.
  static List<byte[]> seed(ControlView view) {
    byte[] whole = Entry.of(view);
    if (whole.length <= RaftHost.MAX_ENTRY_BYTES) {
      return List.of(whole);
    }
    String id = UUID.randomUUID().toString();
    List<byte[]> entries = new ArrayList<>();
    for (int offset = 0; offset < whole.length; offset += PART_BYTES) {
      int end = Math.min(offset + PART_BYTES, whole.length);
      String piece = Base64.getEncoder().encodeToString(Arrays.copyOfRange(whole, offset, end));
      entries.add(
          Json.write(new Part(PART_FORMAT, id, entries.size(), end == whole.length, piece)));
    }
    return entries;
  }

  ControlView view() {
    return view;
  }

  @Override
  public void restore(@Nullable InputStream in) throws IOException {
    Checkpoint checkpoint =
        in == null
            ? new Checkpoint(FORMAT, ControlView.EMPTY, new LinkedHashMap<>(), null)
            : Json.readVersioned(
                "the control checkpoint", in.readAllBytes(), FORMAT, Checkpoint.class);
    outcomes = checkpoint.outcomes();
    parts.clear();
    parts.addAll(Objects.requireNonNullElse(checkpoint.parts(), List.of()));
    show(checkpoint.view());
  }

  /// Replies whether the entry took effect.
  @Override
  public byte[] apply(long index, ByteBuffer bytes) throws IOException {
    byte[] json = jsonOf(bytes);
    return Json.formatOf(json) == PART_FORMAT ? collect(Json.read(json, Part.class)) : apply(json);
  }

  private byte[] collect(Part part) throws IOException {
    if (part.number() == 0) {
      parts.clear();
    } else if (part.number() != parts.size() || !parts.getFirst().id().equals(part.id())) {
      return Json.write(false);
    }
    parts.add(part);
    if (!part.last()) {
      return Json.write(true);
    }

    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    parts.forEach(each -> whole.writeBytes(Base64.getDecoder().decode(each.base64())));
    parts.clear();
    return apply(whole.toByteArray());
  }

  private byte[] apply(byte[] json) throws IOException {
    Entry entry = Json.readVersioned("the control log", json, FORMAT, Entry.class);
    if (entry.seed() != null && entry.seed().version() > view.version()) {
      show(entry.seed());
    }
    show(VersionGaps.enter(entry.term(), view));
    return Json.write(entry.proposal() == null || decide(entry.proposal()));
  }

  @Override
  public Capture capture() {
    Checkpoint checkpoint =
        new Checkpoint(FORMAT, view, new LinkedHashMap<>(outcomes), List.copyOf(parts));
    return out -> out.write(Json.write(checkpoint));
  }

  @Override
  public void onDropping(Entries entries) throws IOException {
    List<Row> rows = new ArrayList<>();
    entries.forEach(
        bytes -> {
          Proposal proposal = Json.read(jsonOf(bytes), Entry.class).proposal();
          rows.addAll(proposal == null ? List.of() : proposal.writes());
        });
    lost.keepUnconfirmed(rows);
  }

  private static byte[] jsonOf(ByteBuffer entry) {
    byte[] json = new byte[entry.remaining()];
    entry.get(json);
    return json;
  }

  private boolean decide(Proposal proposal) {
    Boolean earlier = outcomes.get(proposal.id());
    if (earlier != null) {
      return earlier;
    }
    Optional<ControlView> next = view.with(proposal.expectations(), proposal.writes());
    next.ifPresent(this::show);
    outcomes.put(proposal.id(), next.isPresent());
    if (proposal.refusalMark() != null) {
      outcomes.put(proposal.refusalMark(), true);
    }
    while (outcomes.size() > REMEMBERED_OUTCOMES) {
      outcomes.pollFirstEntry();
    }
    return next.isPresent();
  }

  private void show(ControlView next) {
    view = next;
    onChange.accept(next);
  }
}
