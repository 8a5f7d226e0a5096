package dev.waypost.server.mqtt;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.ingest.SeenDevices;
import dev.waypost.server.problem.Problem;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Saves one connection's publications in order, and acknowledges each only once it is saved.
///
/// Nothing is read before it has its [MqttTurn]. One batch is on its way while the next gathers,
/// and when that one is full we stop reading. A batch that only late shards hold is passed, and
/// acknowledged in its turn. Runs on the socket's event loop.
final class MqttPublications {
  static final int MAX_WAITING = 4096;

  private static final int MAX_WAITING_BYTES = 256 << 10;

  /// After this long we hang up. The client still holds what was not acknowledged.
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration MIN_RETRY_GAP = Duration.ofMillis(100);

  /// How often a part that is unsaved is looked at, in case only late shards hold it.
  private static final Duration LOOK_GAP = Duration.ofMillis(100);

  private record Dealt(MqttBatch batch, List<MqttShardQueues.Piece> pieces) {}

  /// What the publications need of their connection.
  interface Connection {
    /// Offers again what was not admitted.
    void readOn();

    void write(List<MqttMessage> packets);

    void hangUp();
  }

  private final MqttService.Parts parts;
  private final Channel channel;
  private final Connection connection;
  private final Caller caller;
  private final boolean answersRefusals;
  private final Executor parsers;
  private final MqttShardQueues queues;
  private final MqttUnanswered unanswered;
  private final Queue<MqttTurn> gathering = new ArrayDeque<>();
  private final List<MqttTurn> saving = new ArrayList<>();
  private final MqttLinger linger = new MqttLinger(System.nanoTime());

  private final BitSet unreleased = new BitSet(0);

  /// Ends the gathering that [#linger] has asked for.
  private @Nullable Future<?> lingering;

  private int gatheredBytes;
  private int gatheredPublications;

  /// The turn that is awaited, or whose packets are being read.
  private @Nullable MqttTurn coming;

  private final Patience forTurn = new Patience();
  private final Patience forSave = new Patience();
  private final Patience forLateShards = new Patience();
  private MqttRoom.@Nullable Claim working;
  private MqttRoom.@Nullable Claim unread;

  /// For the admin key: the operators of its rows so far, until they are too many to name.
  private final Set<String> carried = new HashSet<>();

  private final SeenDevices devices = new SeenDevices();
  private Set<String> named = Set.of();

  /// Whether what comes next follows unsaved backlog.
  private boolean behindBacklog;

  /// The steps on their way that are refused for the operator's own limit or key.
  private final Set<Object> limited = new HashSet<>();

  /// The latest part, until it is passed.
  private @Nullable Dealt dealt;

  private @Nullable Future<?> nextLook;

  private boolean givenUp;

  /// @param answersRefusals see [MqttBatch]
  MqttPublications(
      MqttService.Parts parts,
      Channel channel,
      Connection connection,
      Caller caller,
      boolean answersRefusals) {
    this.answersRefusals = answersRefusals;
    this.parts = parts;
    this.channel = channel;
    this.connection = connection;
    this.caller = caller;
    parsers =
        parts
            .parsers()
            .light(Objects.requireNonNullElse(caller.operator(), MemoryBudget.NO_OPERATOR));
    queues =
        new MqttShardQueues(
            parts.ingest()::shardAt,
            () -> new MqttSaver(rows -> parts.ingest().submit(caller, rows), parsers),
            this::save,
            System::nanoTime);
    unanswered =
        new MqttUnanswered(parts.ingest().asideRoom(), caller, this::holdUp, System::nanoTime);
  }

  Caller caller() {
    return caller;
  }

  /// As in [MqttFramer.Gate].
  boolean admits(MqttFramer.Run run) {
    if (!channel.isActive()) {
      endComing();
      coming = new MqttTurn(parts, caller, behindBacklog, run).naming(named);
      return coming.takeOutOfTurn();
    }
    if (coming == null) {
      if (isLimited()
          || gatheredBytes >= MAX_WAITING_BYTES
          || gatheredPublications >= MAX_WAITING) {
        return false;
      }
      coming = new MqttTurn(parts, caller, behindBacklog, run).naming(named);
    }
    boolean come = coming.hasCome(() -> channel.eventLoop().execute(connection::readOn));
    if (come) {
      forTurn.end();
    } else {
      forTurn.begin();
    }
    return come;
  }

  void add(MqttBatch.Publication publication) {
    Objects.requireNonNull(coming).publications.add(publication);
  }

  /// As in [MqttFramer.Gate].
  void arrived() {
    MqttTurn turn = coming;
    if (turn != null) {
      coming = null;
      turn.arrived();
      if (isLimited()) {
        turn.stopCounting();
      }
      gathering.add(turn);
      gatheredBytes += turn.bytes();
      gatheredPublications += turn.publications.size();
      linger.onArrived(System.nanoTime());
      saveNext();
    }
  }

  /// Answers a PUBREL. Paho for Python also releases a message that was refused, on this connection
  /// or the next, and tells its program only of this answer.
  MqttMessage release(int packetId) {
    var reason =
        answersRefusals && !unreleased.get(packetId)
            ? MqttReasonCodes.PubComp.PACKET_IDENTIFIER_NOT_FOUND
            : MqttReasonCodes.PubComp.SUCCESS;
    unreleased.clear(packetId);
    return MqttBatch.receipt(MqttMessageType.PUBCOMP, packetId, reason.byteValue());
  }

  /// Holds memory for bytes that came unasked: a record of TLS, or all that a client wrote before
  /// it hung up. Returns false if there is none.
  boolean keep(int bytes) {
    if (unread != null && (bytes == 0 || bytes > unread.bytes())) {
      unread.end();
      unread = null;
    }
    if (unread == null && bytes > 0) {
      unread = parts.room().takeUnasked(caller, bytes + bytes / 2L);
    }
    return bytes == 0 || unread != null;
  }

  /// Gives up the turn of a packet that has stopped coming, if there is room for what has come.
  boolean lapses(int comeBytes) {
    boolean kept = keep(comeBytes);
    if (kept) {
      endComing();
    }
    return kept;
  }

  /// What has come whole is still saved.
  void onClosed() {
    endComing();
    keep(0);
  }

  private void endComing() {
    forTurn.end();
    if (coming != null) {
      coming.end();
      coming = null;
    }
  }

  private boolean isWorthSaving() {
    return gatheredBytes >= MAX_WAITING_BYTES / 2 || gatheredPublications >= MAX_WAITING / 2;
  }

  private void gatherOn() {
    long nanos = gatheredPublications == 0 ? 0 : linger.nanosToGather(System.nanoTime());
    if (nanos > 0) {
      lingering =
          after(
              Duration.ofNanos(nanos),
              () -> {
                lingering = null;
                linger.onGathered(nanos, System.nanoTime());
                saveNext();
              });
    }
  }

  private void saveNext() {
    if (!saving.isEmpty() || gathering.isEmpty() || (lingering != null && !isWorthSaving())) {
      return;
    }
    if (lingering != null) {
      lingering.cancel(false);
      lingering = null;
    }
    linger.onSaving(System.nanoTime());
    List<MqttBatch.Publication> publications = new ArrayList<>();
    int bytes = 0;
    while (!gathering.isEmpty() && bytes < MAX_WAITING_BYTES) {
      MqttTurn turn = gathering.remove();
      saving.add(turn);
      publications.addAll(turn.publications);
      bytes += turn.bytes();
    }
    gatheredBytes -= bytes;
    gatheredPublications -= publications.size();
    var batch = new MqttBatch(publications, bytes, caller, parts.way(), answersRefusals);
    var room = new CompletableFuture<Boolean>();
    unanswered.begin(batch);
    forSave.begin();
    working =
        parts
            .room()
            .ask(caller, MqttRoom.Use.ROWS, batch.workingBytes(), false, () -> room.complete(true));
    if (working.isHeld()) {
      saveRest(batch);
    } else {
      whenDone(room, _ -> saveRest(batch), _ -> giveUp());
    }
  }

  private void saveRest(MqttBatch batch) {
    whenDone(
        CompletableFuture.supplyAsync(batch::nextPart, parsers),
        part -> {
          PositionWriter rows = part.rows();
          if (rows.rows() > 0) {
            behindBacklog = !FlowKey.anyIsLive(rows.cursor(), parts.ingest().nowMillis());
          }
          devices.add(rows.cursor());
          if (caller.operator() == null) {
            noteOperators(rows.cursor());
          }
          save(batch, part);
        },
        _ -> giveUp());
  }

  private void noteOperators(PositionCursor row) {
    int before = carried.size();
    while (carried.size() <= Ingest.MOST_NAMED && row.next()) {
      carried.add(row.operator());
    }
    if (carried.size() > before) {
      named = carried.size() <= Ingest.MOST_NAMED ? Set.copyOf(carried) : Set.of();
      turns().forEach(turn -> turn.naming(named));
    }
  }

  private void save(MqttBatch batch, MqttBatch.Part part) {
    MqttBatch.Sources sources = part.sources();
    List<MqttShardQueues.Piece> pieces =
        queues.add(
            part,
            leftOut -> {
              parts.way().lost(batch.onLeftOut(sources, leftOut));
              goOn();
            });
    if (pieces.isEmpty() || batch.hasMalformed()) {
      persist(batch::listed, _ -> await(new Dealt(batch, pieces)));
    } else {
      await(new Dealt(batch, pieces));
    }
  }

  private void save(MqttSaver.Saving rows, Consumer<BitSet> then) {
    persist(
        rows::attempt,
        leftOut -> {
          parts.way().saved(rows.rows() - leftOut.cardinality());
          then.accept(leftOut);
        });
  }

  private void await(Dealt part) {
    dealt = part;
    goOn();
  }

  /// Passes the latest part if it may, and acknowledges what is saved.
  private void goOn() {
    Dealt part = dealt;
    boolean passed = part != null && mayPass(part.pieces()) && unanswered.pass(part.pieces());
    List<MqttBatch> saved = unanswered.takeSaved();
    saved.forEach(batch -> connection.write(batch.receipts(unreleased)));
    if (!saved.isEmpty()) {
      forLateShards.end();
    }
    if (unanswered.hasPassedAny()) {
      forLateShards.begin();
    }
    if (part != null && passed) {
      onPassed(part.batch());
    } else if (part != null && nextLook == null && devices.areSeveral()) {
      nextLook =
          after(
              LOOK_GAP,
              () -> {
                nextLook = null;
                goOn();
              });
    }
  }

  private boolean mayPass(List<MqttShardQueues.Piece> pieces) {
    return pieces.stream().allMatch(MqttShardQueues.Piece::isSaved)
        || (!isLimited() && devices.areSeveral() && queues.onlyLateShardsHold(pieces));
  }

  private void onPassed(MqttBatch batch) {
    dealt = null;
    forSave.end();
    if (!batch.isRead()) {
      forSave.begin();
      saveRest(batch);
      return;
    }
    saving.forEach(MqttTurn::end);
    endBatch();
    gatherOn();
    saveNext();
    connection.readOn();
    behindBacklog &= !saving.isEmpty() || !gathering.isEmpty() || coming != null;
  }

  /// Repeats a step until it has worked, or we give up.
  private <T> void persist(Supplier<CompletableFuture<T>> step, Consumer<T> then) {
    whenDone(
        CompletableFuture.runAsync(() -> parts.keys().checkLive(caller), Runnable::run)
            .thenCompose(_ -> step.get()),
        result -> {
          boolean wasLimited = limited.remove(step);
          then.accept(result);
          if (wasLimited) {
            connection.readOn();
          }
        },
        problem -> retry(problem, step, () -> persist(step, then)));
  }

  /// Rows that a limit refuses may wait for ever, so they keep no memory that others wait for.
  private void retry(Problem problem, Object step, Runnable again) {
    if (problem.namesLimit() || !problem.isTransient()) {
      limited.add(step);
      read().forEach(MqttTurn::stopCounting);
    } else {
      limited.remove(step);
    }
    if (problem.namesLimit() && devices.areSeveral()) {
      holdUp(Duration.ZERO).withQueue().answered(problem);
    }
    if (!problem.isTransient() || (isLimited() && parts.room().isShort(caller))) {
      giveUp();
    } else {
      var _ = after(Collections.max(List.of(MIN_RETRY_GAP, problem.retryAfter())), again);
    }
  }

  private boolean isLimited() {
    return !limited.isEmpty();
  }

  private Credit.Grant holdUp(Duration age) {
    boolean backlog = saving.isEmpty() ? behindBacklog : saving.getFirst().isBacklog();
    return parts.ingest().holdUp(caller.operator(), backlog, age).naming(named);
  }

  /// Nothing that came later is saved ahead of what is dropped here.
  private void giveUp() {
    givenUp = true;
    dealt = null;
    connection.hangUp();
    turns().forEach(isLimited() ? MqttTurn::end : MqttTurn::refuse);
    unanswered.giveUp(!isLimited());
    forLateShards.end();
    endBatch();
    gathering.clear();
    onClosed();
  }

  private void endBatch() {
    forSave.end();
    saving.clear();
    if (working != null) {
      working.end();
    }
  }

  private Stream<MqttTurn> turns() {
    return Stream.concat(read(), Stream.ofNullable(coming));
  }

  private Stream<MqttTurn> read() {
    return Stream.concat(saving.stream(), gathering.stream());
  }

  private Future<?> after(Duration delay, Runnable action) {
    return channel.eventLoop().schedule(() -> unlessGivenUp(action), delay.toNanos(), NANOSECONDS);
  }

  private <T> void whenDone(CompletableFuture<T> step, Consumer<T> then, Consumer<Problem> failed) {
    var _ =
        step.whenCompleteAsync(
            (result, failure) ->
                unlessGivenUp(
                    failure == null
                        ? () -> then.accept(result)
                        : () -> failed.accept(Problem.of(failure))),
            channel.eventLoop());
  }

  private void unlessGivenUp(Runnable action) {
    if (!givenUp) {
      action.run();
    }
  }

  /// Gives up on a wait that is not ended in time.
  private final class Patience {
    private @Nullable Future<?> timer;

    void begin() {
      if (timer == null) {
        timer = after(PATIENCE, MqttPublications.this::giveUp);
      }
    }

    void end() {
      if (timer != null) {
        timer.cancel(false);
        timer = null;
      }
    }
  }
}
