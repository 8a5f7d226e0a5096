package dev.waypost.cluster.archive;

import dev.waypost.cluster.doubt.Doubts;
import dev.waypost.cluster.objects.ObjectStore;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/// The wait for [Marks] that may be another cluster's. A confirmation deletes them all. Running
/// nodes put theirs back before a [Sweeper] acts, so it cannot harm a cluster that runs.
///
/// @param places gives those that have such marks
record StrangeMarks(Supplier<Set<String>> places, Function<String, ObjectStore> stores)
    implements Doubts.Source {
  @Override
  public Optional<String> reason() {
    Set<String> held = places.get();
    return held.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Nothing is deleted from "
                + String.join(" or ", held)
                + ", and erasures are not finished there, since this cluster may be a copy or have"
                + " one. Confirm that no other cluster needs those objects.");
  }

  @Override
  public void confirm() throws IOException {
    for (String place : places.get()) {
      ObjectStore store = stores.apply(place);
      for (String mark : store.list(Marks.FOLDER).keySet()) {
        store.delete(Marks.FOLDER + "/" + mark);
      }
    }
  }
}
