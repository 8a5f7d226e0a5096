package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.raft.Machine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The control group's state machine: the tables, and the outcomes of recent changes.
final class ControlMachine implements Machine {
  private static final int FORMAT = 1;

  /// A retry follows within seconds, in which the group commits far fewer changes than this.
  private static final int REMEMBERED_OUTCOMES = 8_192;

  /// A change, under an id that is the same in each retry.
  record Proposal(String id, List<Change.Expectation> expectations, List<Row> writes) {}

  /// A log entry: a proposal, or a whole view that replaces the tables if it is newer.
  record Entry(int format, @Nullable Proposal proposal, @Nullable ControlView seed) {
    static byte[] of(Proposal proposal) {
      return Json.write(new Entry(FORMAT, proposal, null));
    }

    static byte[] of(ControlView seed) {
      return Json.write(new Entry(FORMAT, null, seed));
    }
  }

  private record Checkpoint(
      int format, ControlView view, LinkedHashMap<String, Boolean> outcomes) {}

  private final Consumer<ControlView> onChange;
  private LinkedHashMap<String, Boolean> outcomes = new LinkedHashMap<>();
  private volatile ControlView view = ControlView.EMPTY;

  ControlMachine(Consumer<ControlView> onChange) {
    this.onChange = onChange;
  }

  ControlView view() {
    return view;
  }

  @Override
  public void restore(@Nullable InputStream in) throws IOException {
    Checkpoint checkpoint =
        in == null
            ? new Checkpoint(FORMAT, ControlView.EMPTY, new LinkedHashMap<>())
            : Json.readVersioned(
                "the control checkpoint", in.readAllBytes(), FORMAT, Checkpoint.class);
    outcomes = checkpoint.outcomes();
    show(checkpoint.view());
  }

  /// Replies whether the entry took effect.
  @Override
  public byte[] apply(long index, ByteBuffer bytes) throws IOException {
    byte[] json = new byte[bytes.remaining()];
    bytes.get(json);
    Entry entry = Json.readVersioned("the control log", json, FORMAT, Entry.class);
    if (entry.seed() != null && entry.seed().version() > view.version()) {
      show(entry.seed());
    }
    return Json.write(entry.proposal() == null || decide(entry.proposal()));
  }

  @Override
  public Capture capture() {
    Checkpoint checkpoint = new Checkpoint(FORMAT, view, new LinkedHashMap<>(outcomes));
    return out -> out.write(Json.write(checkpoint));
  }

  private boolean decide(Proposal proposal) {
    Boolean earlier = outcomes.get(proposal.id());
    if (earlier != null) {
      return earlier;
    }
    Optional<ControlView> next = view.with(proposal.expectations(), proposal.writes());
    next.ifPresent(this::show);
    outcomes.put(proposal.id(), next.isPresent());
    if (outcomes.size() > REMEMBERED_OUTCOMES) {
      outcomes.pollFirstEntry();
    }
    return next.isPresent();
  }

  private void show(ControlView next) {
    view = next;
    onChange.accept(next);
  }
}
