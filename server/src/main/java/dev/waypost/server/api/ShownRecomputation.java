package dev.waypost.server.api;

import dev.waypost.cluster.recompute.Job;
import dev.waypost.cluster.recompute.Recomputations;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.record.Recomputation;
import dev.waypost.record.Rejudging;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// A recomputation in JSON. While it is being applied it is `running` again, with `applying`.
record ShownRecomputation(
    String id,
    String operator,
    String from,
    String to,
    @Nullable Set<String> zones,
    @Nullable Set<String> devices,
    String createdAt,
    String state,
    @Nullable Boolean applying,
    double progress,
    long positions,
    long added,
    long changed,
    long removed,
    long unjudgedDevices,
    List<ShownUnjudged> unjudged,
    @Nullable String waitingFor,
    @Nullable String error) {

  static ShownRecomputation of(Recomputations.Progress progress) {
    Job job = progress.job();
    Rejudging.Counts counts = progress.counts();
    Recomputation order = job.order();
    return new ShownRecomputation(
        job.id(),
        order.operator(),
        TimeReader.format(order.fromMillis()),
        TimeReader.format(order.toMillis()),
        order.zones().isEmpty() ? null : new TreeSet<>(order.zones()),
        order.devices().isEmpty() ? null : new TreeSet<>(order.devices()),
        TimeReader.format(order.throughMillis()),
        job.isUnderWay() ? "running" : job.state().name().toLowerCase(Locale.ROOT),
        job.state() == Job.State.APPLYING ? Boolean.TRUE : null,
        Math.floor(100 * progress.share()) / 100,
        counts.positions(),
        counts.added(),
        counts.changed(),
        counts.removed(),
        counts.unjudgedDevices(),
        counts.unjudged().stream().map(ShownUnjudged::of).toList(),
        progress.obstacle(),
        job.error());
  }
}
