package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/// Asks the C library for what the JDK does not offer: huge pages, no read-ahead, and a file in
/// place of memory.
@SuppressWarnings("restricted")
final class Pages {
  static final int HUGE_BYTES = 2 << 20;

  private static final int MADV_RANDOM = 1;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_DONTNEED = 4;
  private static final int READ_WRITE = 3;
  private static final int PRIVATE = 2;
  private static final int FIXED = 0x10;

  /// Linux's MAP_ANONYMOUS and MAP_NORESERVE, or MAP_ANON of macOS and the BSDs.
  private static final int ANONYMOUS =
      System.getProperty("os.name").equals("Linux") ? 0x4020 : 0x1000;

  /// A multiple of every system's page size.
  private static final int PAGE_BYTES = 64 << 10;

  /// The ends of what [#reserveHuge] has mapped, by their starts.
  private static final NavigableMap<Long, Long> RESERVED = new ConcurrentSkipListMap<>();

  private static final MethodHandle MMAP =
      link(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MUNMAP =
      link("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));
  private static final MethodHandle OPEN =
      link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle MADVISE =
      link("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private Pages() {}

  /// Has a fault in a mapped file read only its own page. Otherwise each look-up on a node that is
  /// short of memory would push out many pages that it does need.
  static MemorySegment forRandomReads(MemorySegment mapping) {
    call(MADVISE, mapping, mapping.byteSize(), MADV_RANDOM);
    return mapping;
  }

  /// Zeros, in 2 MiB pages where the kernel grants them. They take up memory only as they are
  /// touched, and are freed by the garbage collector.
  static MemorySegment reserveHuge(long bytes) {
    long length = bytes + HUGE_BYTES;
    MemorySegment start =
        (MemorySegment)
            call(MMAP, MemorySegment.NULL, length, READ_WRITE, PRIVATE | ANONYMOUS, -1, 0L);
    if (start.address() == -1) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes of zone index");
    }
    RESERVED.put(start.address(), start.address() + length);
    MemorySegment aligned =
        start
            .reinterpret(
                length,
                Arena.ofAuto(),
                memory -> {
                  RESERVED.remove(memory.address());
                  call(MUNMAP, memory, length);
                })
            .asSlice(-start.address() & (HUGE_BYTES - 1), bytes);
    call(MADVISE, aligned, bytes, MADV_HUGEPAGE); // Only advice: a refusal costs speed.
    return aligned;
  }

  /// Puts a private mapping of a file in place of the whole pages of some memory, if that came from
  /// [#reserveHuge], and returns how many bytes it replaced. The kernel then reads a page when it
  /// is needed, and may drop it again unless it was written to. If the contents are the same,
  /// readers notice nothing.
  static long mapOver(MemorySegment memory, Path file, long offset) {
    long length = memory.byteSize() & -PAGE_BYTES;
    Map.Entry<Long, Long> reserved = RESERVED.floorEntry(memory.address());
    if (length == 0 || reserved == null || memory.address() >= reserved.getValue()) {
      return 0;
    }
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) call(OPEN, arena.allocateFrom(file.toString()), 0);
    }
    if (descriptor < 0) {
      return 0;
    }
    var mapped =
        (MemorySegment) call(MMAP, memory, length, READ_WRITE, PRIVATE | FIXED, descriptor, offset);
    call(CLOSE, descriptor);
    if (mapped.address() == -1) {
      return 0;
    }
    forRandomReads(memory.asSlice(0, length));
    return length;
  }

  /// Lets go of the pages of a mapped file. They are read again when they are needed.
  static void release(MemorySegment mapping) {
    call(MADVISE, mapping, mapping.byteSize(), MADV_DONTNEED);
  }

  private static MethodHandle link(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
