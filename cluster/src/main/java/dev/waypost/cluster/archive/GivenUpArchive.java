package dev.waypost.cluster.archive;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.objects.MissingBucket;
import dev.waypost.cluster.objects.NoSuchStoreException;
import dev.waypost.cluster.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/// The places in which a lone node kept objects before it gave way to its first cluster. No erasure
/// looks into them, so the node empties them, and erasures wait for that.
public final class GivenUpArchive {
  private static final String FILE = "given-up-archive";

  private record Places(List<String> urls) {}

  private final Path file;
  private final Function<String, ObjectStore> stores;
  private final Map<String, MissingBucket> places;

  GivenUpArchive(Path stateFolder, Function<String, ObjectStore> stores, LongSupplier steadyNanos)
      throws IOException {
    this.stores = stores;
    file = stateFolder.resolve(FILE);
    places =
        CheckedFile.read(file, Places.class).stream()
            .flatMap(kept -> kept.urls.stream())
            .collect(Collectors.toMap(url -> url, _ -> new MissingBucket(steadyNanos)));
  }

  static void keep(Collection<String> places, Path stateFolder) throws IOException {
    if (!places.isEmpty()) {
      CheckedFile.write(stateFolder.resolve(FILE), new Places(List.copyOf(places)));
    }
  }

  public static boolean isIn(Path stateFolder) {
    return Files.exists(stateFolder.resolve(FILE));
  }

  /// Why no erasure is done yet. For any thread.
  Optional<String> awaited() {
    return Files.exists(file)
        ? Optional.of("it has yet to empty " + String.join(" and ", places.keySet()))
        : Optional.empty();
  }

  /// @param needed the places from which positions have yet to be saved again
  void round(List<String> needed) throws IOException {
    if (needed.stream().noneMatch(places::containsKey)) {
      Chore.each(places.entrySet(), place -> empty(stores.apply(place.getKey()), place.getValue()));
      Files.deleteIfExists(file);
    }
  }

  private static void empty(ObjectStore store, MissingBucket missing) throws IOException {
    try {
      for (String folder : store.list("").keySet()) {
        for (String name : store.list(folder).keySet()) {
          store.delete(folder + "/" + name);
        }
      }
      missing.found();
    } catch (NoSuchStoreException e) {
      if (!missing.staysMissing()) {
        throw e;
      }
    }
  }
}
