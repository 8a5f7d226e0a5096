package dev.waypost.cluster.control;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The newest control view that this node has learned, from whatever source. It is kept on disk, so
/// a node can restart and serve while the control group is down. Thread-safe.
public final class Mirror implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
  private static final String FILE = "control-view";

  /// What has changed since [#FILE] was written, while that is under one row in [#NEWS_SHARE].
  private static final String NEWS_FILE = "control-news";

  private static final int NEWS_SHARE = 100;
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(250);

  private static final class Listener {
    final Consumer<ControlView> consumer;
    long toldVersion = -1;

    Listener(Consumer<ControlView> consumer) {
      this.consumer = consumer;
    }
  }

  private final Path file;
  private final LostRows lost;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final Object saving = new Object();
  private final Object fetching = new Object();
  private final Chore teller;
  private final Chore saver;
  private volatile ControlView view;
  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();
  private long savedVersion;

  /// That of [#FILE], if this mirror wrote it.
  private long wholeVersion;

  public Mirror(Path folder) throws IOException {
    file = folder.resolve(FILE);
    lost = new LostRows(folder);
    view = savedIn(folder);
    savedVersion = view.version();
    teller = new Chore("tell of control changes", Duration.ofMinutes(1), this::tell);
    saver = new Chore("save the control view", SAVE_INTERVAL, this::save);
  }

  /// The view saved in a node's state folder. A damaged one counts as none: it is only a copy.
  public static ControlView savedIn(Path folder) throws IOException {
    try {
      // The news go first, as a running node deletes them only after it has written all anew.
      Optional<Delta> news = CheckedFile.read(folder.resolve(NEWS_FILE), Delta.class);
      ControlView whole =
          CheckedFile.read(folder.resolve(FILE), ControlView.class).orElse(ControlView.EMPTY);
      return news.map(whole::with).orElse(whole);
    } catch (CheckedFile.DamagedException e) {
      LOG.warn("{}; asking the other nodes instead", e.getMessage());
      return ControlView.EMPTY;
    }
  }

  /// Empty until the node has heard of a cluster.
  public ControlView view() {
    return view;
  }

  /// Takes `offered` if it is newer.
  public void advance(ControlView offered) {
    CompletableFuture<Boolean> change;
    synchronized (this) {
      if (offered.version() <= view.version()) {
        return;
      }
      lost.compare(view, offered);
      view = offered;
      change = nextChange;
      nextChange = new CompletableFuture<>();
    }
    teller.wake();
    change.complete(true);
  }

  /// Takes a view only once it is on disk, for one that must not be forgotten after it is shown.
  public void adopt(ControlView first) throws IOException {
    save(first);
    advance(first);
  }

  /// As [Control#watch].
  public void watch(Consumer<ControlView> listener) {
    listeners.add(new Listener(listener));
    teller.wake();
  }

  @Override
  public void close() throws IOException {
    teller.close();
    saver.close();
    save();
  }

  LostRows lost() {
    return lost;
  }

  /// Takes another node's news. It blocks if they must be fetched, which one thread does for all.
  void advance(Delta news, Peers peers) {
    Delta.Offered offered = news.offered();
    if (offered == null) {
      advance(news);
      return;
    }
    synchronized (fetching) {
      if (offered.version() > view.version()) {
        advance(news.fetched(peers));
      }
    }
  }

  ControlView advance(Delta delta) {
    advance(view.with(delta));
    return view;
  }

  /// Completes once the view is newer than `version`, or when patience runs out.
  synchronized CompletableFuture<Boolean> newerThan(long version, Duration patience) {
    return view.version() > version
        ? CompletableFuture.completedFuture(true)
        : nextChange.copy().completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void tell() {
    for (Listener listener : listeners) {
      ControlView now = view;
      if (now.version() > listener.toldVersion) {
        listener.toldVersion = now.version();
        try {
          listener.consumer.accept(now);
        } catch (RuntimeException e) {
          LOG.error("A listener failed on control version {}", now.version(), e);
        }
      }
    }
  }

  /// Returns once the present view is on disk.
  void save() throws IOException {
    // The view is read under the lock, so that one write serves all who have waited for it.
    synchronized (saving) {
      save(view);
    }
  }

  private void write(ControlView newest) throws IOException {
    Delta news = newest.since(wholeVersion);
    if (news.rows().size() < newest.rowCount() / NEWS_SHARE) {
      CheckedFile.write(file.resolveSibling(NEWS_FILE), news);
    } else {
      writeWhole(newest);
    }
  }

  private void writeWhole(ControlView newest) throws IOException {
    CheckedFile.write(file, newest);
    wholeVersion = newest.version();
    Files.deleteIfExists(file.resolveSibling(NEWS_FILE));
  }

  /// Returns once its files have no row that was gone by this version, which it has reached.
  void forgetBefore(long version) throws IOException {
    synchronized (saving) {
      if (wholeVersion < version) {
        ControlView newest = view;
        save(newest);
        writeWhole(newest);
      }
    }
  }

  private void save(ControlView newest) throws IOException {
    synchronized (saving) {
      if (newest.version() > savedVersion) {
        lost.save();
        write(newest);
        savedVersion = newest.version();
      }
    }
  }
}
