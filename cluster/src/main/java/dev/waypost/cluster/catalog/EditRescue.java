package dev.waypost.cluster.catalog;

import dev.waypost.catalog.Precondition;
import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.cluster.peer.Json;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Makes [LostEdits] again, as new edits. A zone or setting that has been changed since stays as it
/// is, and what was lost of it is [NotRestored]. Each step may be repeated. For one thread.
public final class EditRescue {
  private static final Logger LOG = LoggerFactory.getLogger(EditRescue.class);

  /// Writes zones as a file that can be imported.
  @FunctionalInterface
  public interface Format {
    void write(List<Zone> zones, OutputStream out) throws IOException;
  }

  private record Once(UUID id) implements Catalog.Asker {
    Once() {
      this(UUID.randomUUID());
    }

    @Override
    public void confirm() {}
  }

  private final Catalog catalog;
  private final NotRestored notRestored;
  private final Format geoJson;

  public EditRescue(Catalog catalog, NotRestored notRestored, Format geoJson) {
    this.catalog = catalog;
    this.notRestored = notRestored;
    this.geoJson = geoJson;
  }

  public static boolean hasWorkIn(Path stateFolder) throws IOException {
    return !LostEdits.filesIn(stateFolder).isEmpty();
  }

  /// To be called every second or so. It blocks.
  public void runOnce() throws IOException {
    for (Path file : catalog.lostEdits().files()) {
      LostEdits.Lot lot = CheckedFile.read(file, LostEdits.Lot.class).orElseThrow();
      List<LostEdits.Configured> operators =
          lot.operators().stream().filter(lost -> lot.untrusted() || !restore(lost)).toList();
      if (!operators.isEmpty()) {
        notRestored.keep(
            file.getFileName() + ".operators.json", out -> out.write(Json.write(operators)));
      }
      List<Erasure> erased = catalog.operatorsBeingErased();
      List<Zone> zones =
          lot.zones().stream()
              .filter(lost -> !revivesAny(erased, lost))
              .filter(lost -> lot.untrusted() || !restore(lost))
              .flatMap(lost -> lost.states().stream())
              .toList();
      if (!zones.isEmpty()) {
        notRestored.keep(file.getFileName() + NotRestored.ZONES, out -> geoJson.write(zones, out));
      }
      keepUnlessSaved(LostEdits.decode(lot.unconfirmed()));
      Files.delete(file);
    }
  }

  /// An erasure waits for every node, so it is still open when one returns with such a zone. One
  /// that was saved after the order is of the next operator with that name.
  private static boolean revivesAny(List<Erasure> orders, LostEdits.Revised lost) {
    Zone last = lost.states().getLast();
    return !last.deleted()
        && orders.stream()
            .anyMatch(
                order ->
                    order.operator().equals(last.operator())
                        && lost.editMillis() <= order.orderedMillis());
  }

  private void keepUnlessSaved(List<Zone> unconfirmed) throws IOException {
    SavedZones saved = catalog.checked();
    List<Zone> zones =
        unconfirmed.stream()
            .filter(
                zone ->
                    saved.revisions(zone.operator(), zone.id()).stream()
                        .noneMatch(revision -> revision.zone().equals(zone)))
            .toList();
    if (!zones.isEmpty()) {
      notRestored.keepUnconfirmed(NotRestored.ZONES, out -> geoJson.write(zones, out));
    }
  }

  private boolean restore(LostEdits.Configured lost) {
    OperatorSettings wanted = lost.after();
    SavedZones saved = catalog.checked();
    OperatorSettings now = LostEdits.settingsIn(saved, wanted.name());
    if (!now.equals(lost.before())) {
      return now.equals(wanted);
    }
    if (now.strict() != wanted.strict() || saved.operator(wanted.name()).isEmpty()) {
      catalog.configure(new Once(), wanted);
    }
    if (!Tuning.to(now).equals(Tuning.to(wanted))) {
      catalog.tune(new Once(), wanted.name(), Tuning.to(wanted));
    }
    return true;
  }

  /// Another node may have restored some of the revisions already.
  private boolean restore(LostEdits.Revised lost) {
    List<Zone> states = lost.states();
    Zone last = states.getLast();
    while (true) {
      SavedZones saved = catalog.checked();
      List<Zone> since =
          saved.revisions(last.operator(), last.id()).stream()
              .filter(revision -> revision.number() >= lost.firstNumber())
              .map(ZoneRevision::zone)
              .toList();
      int both = Math.min(since.size(), states.size());
      if (!since.subList(0, both).equals(states.subList(0, both))) {
        return since.getLast().equals(last);
      }
      if (both == states.size()) {
        return true;
      }
      int present = saved.mismatch(last, Precondition.ABSENT).orElse(Precondition.ABSENT);
      var missing = catalog.stage().addAll(states.subList(both, states.size()));
      if (catalog.edit(new Once(), missing, present, EditRules.VERBATIM).applied()) {
        LOG.warn("Restored a lost edit of zone {} of {}", last.id(), last.operator());
        return true;
      }
    }
  }
}
