package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.waypost.cluster.shard.ErasureBook.Step;
import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.pipeline.ErasedCrossings;
import dev.waypost.engine.pipeline.Erasing;
import dev.waypost.engine.query.OpenEpisode;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Provision;
import dev.waypost.record.Dossiers;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Correction;
import dev.waypost.store.Erased;
import dev.waypost.store.ErasedVisits;
import dev.waypost.store.ShardHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/// Carries out a shard's erasures, and keeps them in its [ErasureBook]. Each is logged in two
/// steps, and either may be repeated. [Command.Erase] takes the period out of the device's state
/// and hides its positions. The owner then looks for its visits, off the live path.
/// [Command.RemoveVisits] announces those, and the last hides their alerts.
public final class ErasureNotes {
  private final ErasureBook book;
  private final ShardHistory history;
  private volatile ErasedArrivals arrivals;
  private boolean isBetweenSteps;

  /// Each slice's from [#follow] to [#sift], if a device of this shard has an erasure.
  private final List<ErasedCrossings> crossings = new ArrayList<>();

  ErasureNotes(NavigableMap<String, byte[]> notes, ShardHistory history) {
    book = new ErasureBook(notes);
    this.history = history;
    publish();
  }

  /// The deletions of the notes that an erasure needs only until it has left the files.
  public static List<Command.Note> leftovers(Shard shard, String id) {
    return ErasureBook.leftovers(shard.notes(), id).stream()
        .map(key -> new Command.Note(key, null))
        .toList();
  }

  /// From where the visits of an erasure that has been logged are yet to be announced.
  public static AlertPlace unannounced(Map<String, byte[]> notes, String id) {
    return requireNonNull(Step.in(notes, id)).place();
  }

  /// Those of the device that an erasure names.
  public static Set<String> openEpisodes(ShardEngine engine, Erasure order) {
    return engine.queries().device(order.operator(), requireNonNull(order.device())).stream()
        .flatMap(status -> status.episodes().stream())
        .map(OpenEpisode::episode)
        .collect(toSet());
  }

  /// Whether [#follow] may take rows out of the next entry.
  boolean isBetweenSteps() {
    return isBetweenSteps;
  }

  /// For any thread.
  ErasedArrivals arrivals() {
    return arrivals;
  }

  /// Carries out an entry's steps, which come before its rows, and returns the rows that are left.
  /// Only an entry between the two steps can be from an owner that did not know to sift them.
  ErasedArrivals.Rows follow(
      long stamp,
      Entry entry,
      PositionBatch rows,
      ShardEngine engine,
      Dossiers dossiers,
      AlertWriter alerts) {
    for (Command command : entry.commands()) {
      switch (command) {
        case Command.Erase(Erasure order) when book.get(order.id()) == null ->
            begin(firstStep(order, stamp, entry), (CurrentEngine) engine, dossiers);
        case Command.EraseVisits visits -> announce(stamp, visits, alerts);
        case Command.RemoveVisits(String id, ErasedVisits.Page page) ->
            announce(stamp, id, page, dossiers, alerts);
        case Command.Note note when note.value() == null -> book.dropping(note.key());
        default -> {}
      }
    }
    publishChanges();
    if (arrivals.endMillis() > Long.MIN_VALUE && engine.rules().has(Provision.EXACT_ERASURE)) {
      for (Engine slice : ((CurrentEngine) engine).slices()) {
        crossings.add(slice.erasing().watch(arrivals.endMillis(), this::ordersOf));
      }
    }
    var all = new ErasedArrivals.Rows(entry, rows);
    return isBetweenSteps ? arrivals.sift(all) : all;
  }

  private Step firstStep(Erasure order, long stamp, Entry entry) {
    boolean goesByEntries = entry.rules().has(Provision.ERASURES_TAKE_ROWS_BY_BOTH_DATES);
    return Step.first(order, stamp, history.clock(), goesByEntries);
  }

  private List<Erasure> ordersOf(byte[] key) {
    return history.erased().of(key, 0).stream().map(Erased.Logged::order).toList();
  }

  /// Takes out of an entry's alerts and corrections all that an earlier erasure covers.
  void sift(long stamp, ShardEngine engine, Dossiers dossiers, AlertWriter alerts) {
    if (history.erased().all().isEmpty() || !engine.rules().has(Provision.EXACT_ERASURE)) {
      return;
    }
    var decided = new ErasedDecisions(history.erased(), stamp, alerts);
    for (ErasedCrossings watch : crossings) {
      for (ErasedCrossings.Crossing each : watch.stop()) {
        decided.end(each.order().id(), each.ended());
        dossiers.putErased(stamp, each.order(), Set.copyOf(each.ended()));
        book.put(requireNonNull(book.get(each.order().id())).judgedUpTo(each.judgedMillis()));
      }
    }
    crossings.clear();
    decided.approached().forEach(id -> book.setAhead(id, true));
    for (String id : book.ahead()) {
      Step step = requireNonNull(book.get(id));
      Erasing erasing = erasingFor(step.order(), (CurrentEngine) engine);
      Erasing.Outcome outcome = dossiers.endErasedStays(stamp, step.order(), erasing);
      if (!outcome.ended().isEmpty()) {
        decided.end(id, outcome.ended());
        book.put(step.judgedUpTo(outcome.judgedMillis()));
      }
      book.setAhead(id, erasing.hasStayBeforeEndOf(step.order()));
    }
    decided.takeOut().forEach((id, episodes) -> book.addStays(id, stamp, episodes));
    publishChanges();
  }

  private static Erasing erasingFor(Erasure order, CurrentEngine engine) {
    return engine.sliceOf(order.operator(), requireNonNull(order.device())).erasing();
  }

  private void begin(Step step, CurrentEngine engine, Dossiers dossiers) {
    Erasure order = step.order();
    history.cut();
    if (!engine.rules().has(Provision.EXACT_ERASURE)) {
      book.addVisits(order.id(), "open", dossiers.forget(step.stamp(), order, (Engine) engine));
      book.put(step);
      return;
    }
    Dossiers.Ended ended = dossiers.erase(step.stamp(), order, engine);
    book.addVisits(order.id(), "open", ended.visits());
    book.addStays(order.id(), step.stamp(), ended.closedInRecord());
    if (order.device() != null) {
      book.setAhead(order.id(), erasingFor(order, engine).hasStayBeforeEndOf(order));
    }
    book.put(step.judgedUpTo(ended.judgedMillis()));
  }

  private void announce(long stamp, Command.EraseVisits command, AlertWriter alerts) {
    Step step = book.get(command.id());
    if (step == null || step.hiddenStamp() > 0) {
      return;
    }
    List<String> episodes = announce(step, command.visits(), alerts);
    String last = episodes.isEmpty() ? step.announced() : episodes.getLast();
    book.addVisits(command.id(), last, episodes);
    book.put(step.announcedUpTo(last, step.place(), command.last() ? stamp : 0));
  }

  private void announce(
      long stamp, String id, ErasedVisits.Page page, Dossiers dossiers, AlertWriter alerts) {
    Step step = book.get(id);
    if (step == null || step.hiddenStamp() > 0 || !step.place().equals(page.from())) {
      return;
    }
    if (!hasLostItsOperator(step)) {
      announce(step, page.visits(), alerts);
      if (step.order().hasDeviceIn(history.slots())) {
        page.sparedMillis().forEach(millis -> dossiers.reviewAfter(step.order(), stamp, millis));
      }
    }
    book.addVisits(id, "@" + stamp, page.episodes());
    AlertPlace next = page.next();
    book.put(
        next == null
            ? step.announcedUpTo("", AlertPlace.START, stamp)
            : step.announcedUpTo(step.announced(), next, 0));
  }

  /// Logs the removals that no [Command.EraseVisits] has, and returns their episodes.
  private List<String> announce(Step step, List<ErasedVisits.Removal> visits, AlertWriter alerts) {
    Erasure order = step.order();
    // After a split between the steps, the device's half announces them.
    String device = order.hasDeviceIn(history.slots()) ? order.device() : null;
    List<String> episodes = new ArrayList<>();
    var removals = new ByteWriter();
    for (ErasedVisits.Removal visit : visits) {
      if (visit.episode().compareTo(step.announced()) > 0) {
        episodes.add(visit.episode());
        if (visit.version() > 0 && device != null) {
          Correction.erased(order.operator(), device, visit.episode(), visit.version())
              .writeTo(removals);
        }
      }
    }
    alerts.append(removals.toByteArray(), 0);
    return episodes;
  }

  /// Whether the whole operator has been erased since, so that its feed may be another's.
  private boolean hasLostItsOperator(Step step) {
    String device = step.order().device();
    return device == null
        || history.erased().of(DeviceKey.of(step.order().operator(), device), 0).stream()
            .anyMatch(each -> each.order().device() == null && each.stamp() >= step.stamp());
  }

  private void publishChanges() {
    if (book.hasChanged()) {
      publish();
    }
  }

  private void publish() {
    Erased erased = book.read();
    history.setErased(erased);
    arrivals = new ErasedArrivals(erased, history.slots());
    isBetweenSteps = !erased.all().stream().allMatch(Erased.Logged::isHidden);
  }
}
