package dev.waypost.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// A folder whose syncs can be stalled, and whose unsynced writes can be lost. The process that
/// uses it must run the [SyncAgent]; the one that breaks it may be another.
public final class FaultyDisk {
  /// A system property, to show that a test notices a missing sync. A sync is as good as left out
  /// if this pattern is found in its stack, written as `Class.method` from the innermost on, with
  /// spaces between. It is off since tests are meant to fail with it. Set it for one run, after
  /// adding a sync or a test of one. See journal/what-is-on-disk.md.
  public static final String OMIT_SYNC = "waypost.omitSync";

  private static final @Nullable Pattern OMITTED =
      System.getProperty(OMIT_SYNC) == null ? null : Pattern.compile(System.getProperty(OMIT_SYNC));
  private static final long POLL_NANOS = 5_000_000;

  /// What a power cut takes back.
  public enum Loss {
    /// All that was not synced.
    EVERYTHING,
    /// The bytes that were not synced, though all files have their latest names.
    BYTES,
    /// The names that were not synced, though all files have their latest bytes.
    NAMES,
    /// Of each file nothing, or all unsynced bytes from some sector on.
    SOME
  }

  private final Path folder;
  private final Path store;
  private final SyncedFiles synced;
  private final Path stall;
  private final AtomicLong syncsBeforeHang = new AtomicLong(Long.MAX_VALUE);
  private boolean dead;

  /// @param store where to keep a copy of what is synced, outside `folder`
  public FaultyDisk(Path folder, Path store) throws IOException {
    this.store = Files.createDirectories(store).toRealPath();
    this.folder = Files.createDirectories(folder).toRealPath();
    synced = new SyncedFiles(this.store.resolve("synced"));
    stall = this.store.resolve("stall");
  }

  public Path folder() {
    return folder;
  }

  /// The option that has a JVM use this disk.
  public String javaOption() throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(
        Attributes.Name.CLASS_PATH,
        SyncAgent.class.getProtectionDomain().getCodeSource().getLocation().toString());
    attributes.putValue("Premain-Class", SyncAgent.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    Path jar = store.resolve("agent.jar");
    if (!Files.exists(jar)) {
      new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }
    return "-javaagent:" + jar + "=" + folder + "," + store;
  }

  /// Follows the syncs of this JVM from now on. What an earlier process left unsynced stays so,
  /// unless [#settle] has been called.
  public synchronized void attach() throws IOException {
    if (!Files.exists(store.resolve("synced"))) {
      settle();
    }
    dead = false;
    hangAfter(Long.MAX_VALUE);
    SyncAgent.disks().add(this);
  }

  /// Fails every sync from now on, and those that are stalled, as a process that has been killed
  /// completes none.
  public synchronized void failSyncs() {
    dead = true;
  }

  /// In this JVM: lets that many more syncs through and holds the rest, so that a crash can be
  /// aimed between two steps.
  public void hangAfter(long syncs) {
    syncsBeforeHang.set(syncs);
  }

  public boolean hangs() {
    return syncsBeforeHang.get() < 0;
  }

  public void detach() {
    SyncAgent.disks().remove(this);
  }

  /// Takes all that is in the folder for synced. Nothing may be using it.
  public void settle() throws IOException {
    SyncedFiles.deleteTree(store.resolve("synced"));
    Files.createDirectories(store.resolve("synced"));
    synced.keepTree(Files.createDirectories(folder));
  }

  /// Has each sync take this long, also those under way. Zero ends it.
  public void stallSyncs(Duration each) throws IOException {
    Path draft = Files.writeString(store.resolve("stall.tmp"), Long.toString(each.toNanos()));
    Files.move(draft, stall, StandardCopyOption.ATOMIC_MOVE);
  }

  /// The files that a loss of [Loss#EVERYTHING] would leave now, by their paths in the folder.
  public Map<Path, byte[]> syncedFiles() throws IOException {
    Map<Path, byte[]> files = new TreeMap<>();
    synchronized (synced) {
      collect(SyncedFiles.idOf(folder), Path.of(""), files);
    }
    return files;
  }

  /// Leaves in the folder what a power cut might. Nothing may be using it.
  public void cutPower(Loss loss, RandomGenerator dice) throws IOException {
    new PowerCut(folder, synced, loss, dice).apply();
    settle();
  }

  /// `file` leads to the inode, whatever has become of its `name`.
  void onSync(Path file, Path name) throws IOException {
    if (isOmitted()) {
      return;
    }
    long start = System.nanoTime();
    boolean interrupted = false;
    boolean held = syncsBeforeHang.decrementAndGet() < 0;
    while (!isDead() && ((held && hangs()) || System.nanoTime() - start < stallNanos())) {
      interrupted |= Thread.interrupted();
      LockSupport.parkNanos(POLL_NANOS);
    }
    try {
      keep(file, String.valueOf(name.getFileName()).startsWith("log_inprogress_"));
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private synchronized void keep(Path file, boolean appendOnly) throws IOException {
    if (dead) {
      throw new IOException("the disk of " + folder + " has lost power");
    }
    try {
      synced.keep(file, appendOnly);
    } catch (NoSuchFileException _) {
      // It was deleted meanwhile.
    }
  }

  private synchronized boolean isDead() {
    return dead;
  }

  private static boolean isOmitted() {
    if (OMITTED == null) {
      return false;
    }
    String stack =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .map(frame -> frame.getClassName() + "." + frame.getMethodName())
                        .collect(Collectors.joining(" ")));
    return OMITTED.matcher(stack.replaceAll("[a-z0-9.]+\\.(?=[A-Z])", "")).find();
  }

  private long stallNanos() throws IOException {
    return Files.exists(stall) ? Long.parseLong(Files.readString(stall)) : 0;
  }

  private void collect(String id, Path path, Map<Path, byte[]> files) throws IOException {
    if (!SyncedFiles.isFolder(id)) {
      files.put(path, synced.bytes(id));
      return;
    }
    for (var child : synced.names(id).entrySet()) {
      collect(child.getValue(), path.resolve(child.getKey()), files);
    }
  }
}
