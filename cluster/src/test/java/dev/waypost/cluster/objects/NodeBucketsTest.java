package dev.waypost.cluster.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeBucketsTest {
  @Test
  void theObjectsOfABucketThatStaysGoneAreMissing(@TempDir Path root) throws IOException {
    Files.write(root.resolve("sound"), new byte[] {7});
    var gone = new AtomicBoolean(true);
    var nanos = new AtomicLong();
    var folder = new FolderStore(root);
    ObjectStore store =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (gone.get()) {
                    throw new NoSuchStoreException("no such bucket");
                  }
                  return method.invoke(folder, arguments);
                });
    var buckets = new NodeBuckets(_ -> store, Runnable::run, nanos::get);
    ThrowingCallable read = () -> buckets.read("place", "sound", 0, 1);

    assertThatThrownBy(read).isInstanceOf(StoreDownException.class);
    nanos.addAndGet(MissingBucket.GONE.toNanos());
    assertThatThrownBy(read)
        .as("the read that starts a try")
        .isInstanceOf(StoreDownException.class);
    assertThatThrownBy(read).isInstanceOf(NoSuchFileException.class);

    gone.set(false);
    assertThat(buckets.read("place", "sound", 0, 1)).containsExactly(7);
    gone.set(true);
    assertThatThrownBy(read).isInstanceOf(StoreDownException.class);
  }

  @Test
  void afterAFailureNoReaderWaitsForTheStoreUntilATryHasSucceeded(@TempDir Path root)
      throws IOException {
    Files.write(root.resolve("sound"), new byte[] {7});
    Files.createDirectory(root.resolve("unreadable"));
    List<Runnable> tries = new ArrayList<>();
    var buckets = new NodeBuckets(_ -> new FolderStore(root), tries::add, () -> 0);

    assertThatThrownBy(() -> buckets.read("place", "missing", 0, 1))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(buckets.read("place", "sound", 0, 1)).containsExactly(7);
    for (String name : List.of("unreadable", "sound", "sound")) {
      assertThatThrownBy(() -> buckets.read("place", name, 0, 1))
          .hasMessageStartingWith("the archive cannot be read");
    }

    assertThat(tries).hasSize(1);
    tries.getFirst().run();
    assertThat(buckets.read("place", "sound", 0, 1)).containsExactly(7);
  }
}
