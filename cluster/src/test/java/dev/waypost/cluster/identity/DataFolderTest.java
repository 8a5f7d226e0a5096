package dev.waypost.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
  @TempDir Path root;
  private Path data;
  private NodeId id;

  @BeforeEach
  void create() throws IOException {
    data = root.resolve("data");
    id = open(data).id();
    Files.writeString(data.resolve("state/log"), "acknowledged");
  }

  @Test
  void anIntactFolderKeepsItsIdAlsoWhenRenamed() throws IOException {
    open(data).raise();
    assertThat(open(Files.move(data, root.resolve("renamed"))).id()).isEqualTo(id);
  }

  @Test
  void whenAnEarlierReleaseLastRanIsKnownAtEveryLaterStart() throws IOException {
    assertThat(open(data).upgradedMillis()).isZero();
    Path file = data.resolve("state/identity");
    ObjectNode old = CheckedFile.read(file, ObjectNode.class).orElseThrow();
    old.remove("upgraded_millis");
    old.withObject("seal").put("changed_nanos", 7_000_000);
    CheckedFile.write(file, old);

    Identity.read(file.getParent()).orElseThrow().raise();

    assertThat(open(data).upgradedMillis()).isEqualTo(7);
  }

  @Test
  void aCopyIsSetAsideAndKept() throws IOException {
    Path copy = copy(data, root.resolve("copy"));
    assertThat(open(copy).id()).isNotEqualTo(id);
    assertThat(copy.resolve("state/log")).doesNotExist();
    assertThat(copy.resolve("set-aside/state-1/log")).hasContent("acknowledged");
  }

  @Test
  void aNewModeAndGroupMakeNoCopy() throws Exception {
    open(data).raise();
    run("sleep 0.02; chgrp -R $(id -g) data && chmod -R g+rw data");
    assertThat(open(data).id()).isEqualTo(id);
  }

  /// A file system that has just freed the inodes is apt to give them out again.
  @ParameterizedTest
  @ValueSource(strings = {"cp -a backup data", "mv backup data", "cp -al backup data"})
  void aBackupIsACopyHoweverItWasMadeAndPutBack(String restore) throws Exception {
    for (String backUp : List.of("cp -a", "cp -al")) {
      NodeId before = open(data).id();
      run("sleep 0.02; rm -rf backup; " + backUp + " data backup");
      open(data).raise();
      run("rm -r data && " + restore + " && chmod -R g+rw data");
      assertThat(open(data).id()).as(backUp).isNotEqualTo(before);
    }
  }

  @Test
  void aSealOfEarlierReleasesBearsANewModeAndNoRestoreFromHardLinks() throws Exception {
    Path file = Files.createFile(data.resolve("state/seal-7"));
    var seal =
        new Seal(
            "seal-7",
            (Long) Files.getAttribute(file, "unix:ino"),
            ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS));
    run("sleep 0.02; chmod -R g+rw data && cp -al data backup");
    assertThat(seal.isIntact(data.resolve("state"))).isTrue();
    assertThat(seal.isIntact(root.resolve("backup/state"))).isFalse();
  }

  private void run(String command) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", command).directory(root.toFile()).start().waitFor())
        .isZero();
  }

  @Test
  void restoringOnlyTheFilesThatDifferIsNoticed() throws IOException {
    byte[] earlier = Files.readAllBytes(data.resolve("state/identity"));
    open(data).raise();
    Files.write(data.resolve("state/identity"), earlier);
    assertThat(open(data).id()).isNotEqualTo(id);
  }

  @Test
  void aDamagedOrMissingIdentityIsSetAside() throws IOException {
    Path file = data.resolve("state/identity");
    Files.writeString(file, Files.readString(file).replace("\"generation\":1", "\"generation\":9"));
    NodeId second = open(data).id();
    Files.delete(file);
    assertThat(open(data).id()).isNotIn(id, second);
    assertThat(data.resolve("set-aside/state-2")).isDirectory();
  }

  @Test
  void aNewerReleasesFolderIsRefusedAndLeftAlone() throws IOException {
    String body = "waypost 2\nany other layout";
    String newer = "%08x\n%s".formatted(Checksums.of(body.getBytes(UTF_8), 0, body.length()), body);
    Files.writeString(data.resolve("state/identity"), newer);
    assertThatThrownBy(() -> open(data)).isInstanceOf(UnknownFormatException.class);
    assertThat(data.resolve("state/identity")).hasContent(newer);
    assertThat(data.resolve("set-aside")).doesNotExist();
  }

  @Test
  void anAdministratorCanVouchForACopyBeforeOrAfterItIsSetAside() throws IOException {
    Path early = copy(data, root.resolve("early"));
    Path late = copy(data, root.resolve("late"));
    open(late);
    for (Path copy : new Path[] {early, late}) {
      try (DataFolder folder = DataFolder.lock(copy)) {
        folder.vouchFor(_ -> false);
      }
      assertThat(open(copy).id()).isEqualTo(id);
      assertThat(copy.resolve("state/log")).hasContent("acknowledged");
    }
  }

  @Test
  void vouchingForAnEmptyFolderSaysSo() throws IOException {
    try (DataFolder folder = DataFolder.lock(root.resolve("empty"))) {
      assertThatThrownBy(() -> folder.vouchFor(_ -> false))
          .hasMessageContaining("holds no node's data");
    }
  }

  @Test
  void aPeerRemembersAcrossItsOwnRestartThatADiskHadComeFurther() throws IOException {
    NodeId other = NodeId.random();
    Identity peer = open(data);
    assertThat(peer.accept(other, new Identity.Generation(1, 1, 50))).isTrue();
    assertThat(peer.accept(other, new Identity.Generation(1, 1, 49))).as("a late message").isTrue();
    peer.raise();

    Identity restarted = open(data);
    assertThat(restarted.accept(other, new Identity.Generation(2, 40, 40))).isFalse();
    assertThat(restarted.accept(other, new Identity.Generation(2, 40, 99)))
        .as("caught up")
        .isFalse();
    assertThat(restarted.accept(other, new Identity.Generation(3, 50, 50))).isTrue();
  }

  @Test
  void otherFilesInTheFolderAreLeftAlone() throws IOException {
    Files.writeString(data.resolve("notes.txt"), "mine");
    DurableFiles.deleteTree(data.resolve("state"));
    open(data);
    assertThat(data.resolve("notes.txt")).hasContent("mine");
  }

  @Test
  void aStateThatIsStillCountedOnComesBackAfterTheNodeHasJoinedAnew() throws IOException {
    open(data).setAdmittedAt(1);
    Path copy = copy(data, root.resolve("copy"));
    open(copy).setAdmittedAt(9);
    Files.writeString(copy.resolve("state/log"), "stored since");

    try (DataFolder folder = DataFolder.lock(copy)) {
      assertThatThrownBy(() -> folder.vouchFor(_ -> false))
          .hasMessageContaining("was not brought back");
      folder.vouchFor(id::equals);
      folder.vouchFor(id::equals);
    }

    assertThat(open(copy).id()).isEqualTo(id);
    assertThat(copy.resolve("state/log")).hasContent("acknowledged");
    assertThat(copy.resolve("set-aside/state-2/log")).hasContent("stored since");
  }

  private static Identity open(Path path) throws IOException {
    try (DataFolder folder = DataFolder.lock(path)) {
      return folder.identify();
    }
  }

  private static Path copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), COPY_ATTRIBUTES);
      }
    }
    return to;
  }
}
