package dev.waypost.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.Generations;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyLoaderTest {
  @TempDir Path state;
  private Path folder;
  private CopyLoader loader;

  @BeforeEach
  void addOneVersion() throws IOException {
    folder = state.resolve("catalog");
    loader = new CopyLoader(folder);
    try (Generations copy = loader.open(0)) {
      copy.append(CatalogRecords.settings(0, new OperatorSettings("acme", true)));
    }
  }

  @Test
  void whatWasReadAheadIsNotReadAgain() throws IOException {
    loader.begin(Runnable::run);
    Files.move(folder.resolve("zones.journal"), state.resolve("elsewhere"));

    try (Generations copy = loader.open(0)) {
      assertThat(copy.current().version()).isOne();
    }
  }

  @Test
  void aStateThatIsSetAsideMeanwhileLeavesNothingBehind() throws IOException {
    loader.begin(Thread::startVirtualThread);
    loader.close();
    DurableFiles.move(folder, state.resolve("set-aside"));

    try (Generations copy = loader.open(0)) {
      assertThat(copy.current().version()).isZero();
    }
  }

  @Test
  void aCopyThatHasForkedIsNotReadAhead() throws IOException {
    Files.createDirectory(state.resolve("catalog-forked"));
    List<Runnable> begun = new ArrayList<>();

    loader.begin(begun::add);

    assertThat(begun).isEmpty();
  }

  @Test
  void aLoadThatFailsSaysWhyWhenTheCopyIsOpened() throws IOException {
    Files.writeString(folder.resolve("zones.journal"), "WPZJ0099");
    loader.begin(Runnable::run);

    assertThatThrownBy(() -> loader.open(0)).hasMessageContaining("WPZJ0099");
  }
}
