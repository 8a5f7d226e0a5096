package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/// Zeroed memory from the C library, in 2 MiB pages where the kernel grants them. The JDK's own
/// allocator touches every page at once and cannot ask for large ones.
@SuppressWarnings("restricted")
final class HugePages {
  static final int BYTES = 2 << 20;

  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle CALLOC =
      link("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle MADVISE =
      link("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private HugePages() {}

  /// Takes up memory only as it is touched, and is freed by the garbage collector.
  static MemorySegment reserve(long bytes) {
    MemorySegment start = (MemorySegment) call(CALLOC, bytes + BYTES, 1L);
    if (start.address() == 0) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes of zone index");
    }
    MemorySegment aligned =
        start
            .reinterpret(bytes + BYTES, Arena.ofAuto(), memory -> call(FREE, memory))
            .asSlice(-start.address() & (BYTES - 1), bytes);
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
