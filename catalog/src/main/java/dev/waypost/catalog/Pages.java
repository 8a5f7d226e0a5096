package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/// Asks the C library for two things that the JDK does not offer: huge pages, and no read-ahead.
@SuppressWarnings("restricted")
final class Pages {
  static final int HUGE_BYTES = 2 << 20;

  private static final int MADV_RANDOM = 1;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle CALLOC =
      link("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ADDRESS));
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
    MemorySegment start = (MemorySegment) call(CALLOC, bytes + HUGE_BYTES, 1L);
    if (start.address() == 0) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes of zone index");
    }
    MemorySegment aligned =
        start
            .reinterpret(bytes + HUGE_BYTES, Arena.ofAuto(), memory -> call(FREE, memory))
            .asSlice(-start.address() & (HUGE_BYTES - 1), bytes);
    call(MADVISE, aligned, bytes, MADV_HUGEPAGE); // Only advice: a refusal costs speed.
    return aligned;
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
