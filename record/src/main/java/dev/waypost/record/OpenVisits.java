package dev.waypost.record;

import static java.util.stream.Collectors.toMap;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.OpenEpisode;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import dev.waypost.store.VisitLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// The visits of some devices that have not ended: the engine's episodes, as their dossiers correct
/// them. Gather them between two entries, and read them afterwards.
public final class OpenVisits {
  private record Stays(Dossier dossier, List<OpenEpisode> episodes) {}

  private final Selection selection;
  private final Map<String, Stays> byDevice = new LinkedHashMap<>();

  public OpenVisits(Selection selection) {
    this.selection = selection;
  }

  /// The devices that are in a zone by the record alone, and so not found in the engine.
  public static List<String> devicesWithAddedStays(Dossiers dossiers, Selection selection) {
    return dossiers.of(selection.operator()).values().stream()
        .map(Dossier::fromBytes)
        .filter(dossier -> dossier.added().stream().anyMatch(selection::picks))
        .map(Dossier::device)
        .toList();
  }

  public void add(Dossiers dossiers, String device, List<OpenEpisode> episodes) {
    add(dossiers.get(selection.operator(), device), episodes);
  }

  /// The same, but with the engine's word on which zones the device is in.
  public void addAsJudged(Dossiers dossiers, String device, List<OpenEpisode> episodes) {
    Dossier dossier = dossiers.get(selection.operator(), device);
    List<OpenStay> times =
        dossier.stays().stream().filter(OpenStay.Adjusted.class::isInstance).toList();
    add(dossier.withStays(dossier.stamp(), times), episodes);
  }

  void add(Dossier dossier, List<OpenEpisode> episodes) {
    byDevice.put(dossier.device(), new Stays(dossier, episodes));
  }

  public long episodeCount() {
    return byDevice.values().stream().mapToLong(stays -> stays.episodes.size()).sum();
  }

  /// Those that the selection picks, and that overlap its period.
  public List<Visit> read(VisitLog log) throws IOException {
    Map<String, List<Visit>> raw = new LinkedHashMap<>();
    byDevice.forEach((device, stays) -> raw.put(device, of(stays.episodes)));
    Map<String, Visit> amended =
        log.amendOpen(selection, raw.values().stream().flatMap(List::stream).toList()).stream()
            .collect(toMap(Visit::episode, visit -> visit, (a, _) -> a));
    List<Visit> visits = new ArrayList<>();
    byDevice.forEach(
        (device, stays) ->
            visits.addAll(
                stays.dossier.openVisits(
                    Objects.requireNonNull(raw.get(device)),
                    visit -> amended.getOrDefault(visit.episode(), visit))));
    visits.removeIf(
        visit ->
            !selection.picks(visit)
                || !visit.overlaps(selection)
                || log.isErased(selection.operator(), visit));
    return visits;
  }

  /// As the engine has them.
  static List<Visit> of(@Nullable DeviceStatus status) {
    return status == null ? List.of() : of(status.episodes());
  }

  private static List<Visit> of(List<OpenEpisode> episodes) {
    return episodes.stream()
        .map(
            open ->
                new Visit(
                    open.device(),
                    open.zone(),
                    open.revision(),
                    open.episode(),
                    open.enteredAtMillis(),
                    null,
                    open.lastInsideAtMillis(),
                    open.unobservedMillis(),
                    0,
                    false,
                    1,
                    0))
        .toList();
  }
}
