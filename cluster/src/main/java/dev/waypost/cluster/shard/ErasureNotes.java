package dev.waypost.cluster.shard;

import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import dev.waypost.record.Dossiers;
import dev.waypost.store.Correction;
import dev.waypost.store.Erased;
import dev.waypost.store.ErasedVisits;
import dev.waypost.store.ShardHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;

/// A shard's erasures, which lie among its notes. Each is logged in two steps, and either may be
/// repeated. [Command.Erase] clears the device's state and hides its positions. The owner then
/// looks for its visits, off the live path. [Command.EraseVisits] announces those, and the last
/// hides their alerts.
///
/// ```
/// erasure/ID           the order | varint stamp | varint hidden stamp | text last episode announced
/// erased-visits/ID/... text episode*, until they have left the files
/// ```
public final class ErasureNotes {
  private static final String ERASURES = "erasure/";
  private static final String EPISODES = "erased-visits/";

  private record Step(Erasure order, long stamp, long hiddenStamp, String announced) {
    static Step fromBytes(byte[] note) {
      var in = new ByteReader(note);
      return new Step(Erasure.readFrom(in), in.varint(), in.varint(), in.text());
    }

    byte[] toBytes() {
      var out = new ByteWriter();
      order.writeTo(out);
      return out.varint(stamp).varint(hiddenStamp).text(announced).toByteArray();
    }
  }

  private final NavigableMap<String, byte[]> notes;
  private final ShardHistory history;
  private volatile ErasedArrivals arrivals;
  private boolean isBetweenSteps;

  ErasureNotes(NavigableMap<String, byte[]> notes, ShardHistory history) {
    this.notes = notes;
    this.history = history;
    publish();
  }

  /// The deletions of the notes that an erasure needs only until it has left the files.
  public static List<Command.Note> leftovers(Shard shard, String id) {
    return under(shard.notes(), episodesOf(id)).keySet().stream()
        .map(key -> new Command.Note(key, null))
        .toList();
  }

  /// For any thread.
  ErasedArrivals arrivals() {
    return arrivals;
  }

  /// Whether [#follow] may leave out some of the next entry's rows.
  boolean sifts() {
    return isBetweenSteps;
  }

  /// Carries out an entry's steps, which come before its rows, and returns the rows that are left.
  /// Only an entry between the two steps can be from an owner that did not know to sift them.
  ErasedArrivals.Rows follow(
      long stamp,
      Entry entry,
      ByteReader rows,
      ShardEngine engine,
      Dossiers dossiers,
      AlertWriter alerts) {
    for (Command command : entry.commands()) {
      if (command instanceof Command.Erase(Erasure order)
          && !notes.containsKey(ERASURES + order.id())) {
        history.cut();
        noteEpisodes(order.id(), "open", dossiers.erase(stamp, order, (Engine) engine));
        put(new Step(order, stamp, 0, ""));
      } else if (command instanceof Command.EraseVisits visits) {
        announce(stamp, visits, alerts);
      }
    }
    var all = new ErasedArrivals.Rows(entry, rows);
    return isBetweenSteps ? arrivals.sift(all) : all;
  }

  private void announce(long stamp, Command.EraseVisits command, AlertWriter alerts) {
    byte[] note = notes.get(ERASURES + command.id());
    Step step = note == null ? null : Step.fromBytes(note);
    if (step == null || step.hiddenStamp > 0) {
      return;
    }
    String device = step.order.device();
    String last = step.announced;
    List<String> episodes = new ArrayList<>();
    var removals = new ByteWriter();
    for (ErasedVisits.Removal visit : command.visits()) {
      if (visit.episode().compareTo(last) > 0) {
        last = visit.episode();
        episodes.add(last);
        // After a split between the steps, the device's half announces them.
        if (visit.version() > 0 && device != null && step.order.hasDeviceIn(history.slots())) {
          Correction.erased(step.order.operator(), device, last, visit.version()).writeTo(removals);
        }
      }
    }
    alerts.append(removals.toByteArray(), 0);
    noteEpisodes(command.id(), last, episodes);
    put(new Step(step.order, step.stamp, command.last() ? stamp : 0, last));
  }

  private void noteEpisodes(String id, String name, List<String> episodes) {
    if (!episodes.isEmpty()) {
      var note = new ByteWriter();
      episodes.forEach(note::text);
      notes.put(episodesOf(id) + name, note.toByteArray());
    }
  }

  private void put(Step step) {
    notes.put(ERASURES + step.order.id(), step.toBytes());
    publish();
  }

  private void publish() {
    var erased =
        new Erased(
            under(notes, ERASURES).values().stream()
                .map(Step::fromBytes)
                .map(
                    step ->
                        new Erased.Logged(
                            step.order, step.stamp, step.hiddenStamp, episodes(step.order.id())))
                .toList());
    history.setErased(erased);
    arrivals = new ErasedArrivals(erased, history.slots());
    isBetweenSteps = !erased.all().stream().allMatch(Erased.Logged::isHidden);
  }

  private Set<String> episodes(String id) {
    Set<String> episodes = new HashSet<>();
    for (byte[] note : under(notes, episodesOf(id)).values()) {
      for (var in = new ByteReader(note); in.hasMore(); ) {
        episodes.add(in.text());
      }
    }
    return episodes;
  }

  private static String episodesOf(String id) {
    return EPISODES + id + "/";
  }

  private static SortedMap<String, byte[]> under(SortedMap<String, byte[]> notes, String prefix) {
    return notes.subMap(prefix, prefix + Character.MAX_VALUE);
  }
}
