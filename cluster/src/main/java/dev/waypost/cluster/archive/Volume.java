package dev.waypost.cluster.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/// The serial numbers of the disks under a folder, as Linux gives them. They lie in no block, so a
/// copy of the disks has others, while a disk that is moved to another machine keeps its own.
final class Volume {
  static final Path LINUX_DEVICES = Path.of("/sys/dev/block");
  static final Path LINUX_BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /// Only ids that are meant to be unique in the world. A virtual disk's plain `serial` is a label,
  /// which its copies often share.
  private static final List<String> SERIALS = List.of("wwid", "device/wwid", "loop/backing_file");

  private Volume() {}

  /// What stays the same only while a folder is not copied. With no serial numbers to go by, that
  /// is the mounted device until the machine boots again.
  static String identify(Path folder, String serials, Path bootId) throws IOException {
    if (!serials.isEmpty()) {
      return serials;
    }
    String boot = textOf(bootId);
    return Files.getAttribute(folder, "unix:dev")
        + " "
        + (boot.isEmpty() ? UUID.randomUUID() : boot);
  }

  /// Empty if the system names none.
  static String serialsUnder(Path folder, Path devices) throws IOException {
    long number = (Long) Files.getAttribute(folder, "unix:dev");
    long major = Long.compress(number, 0xffff_f000_000f_ff00L);
    long minor = Long.compress(number, 0x0000_0fff_fff0_00ffL);
    Set<String> serials = new TreeSet<>();
    add(devices.resolve(major + ":" + minor), serials);
    return String.join("\n", serials);
  }

  private static void add(Path device, Set<String> serials) throws IOException {
    Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
    for (Path part : DurableFiles.list(disk.resolve("slaves"))) {
      add(part, serials);
    }
    SERIALS.stream()
        .map(name -> textOf(disk.resolve(name)))
        .filter(serial -> !serial.isEmpty())
        .findFirst()
        .ifPresent(serials::add);
  }

  /// A driver may list a file that it has no answer for.
  private static String textOf(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
