import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/// What a random read of 1 GiB costs on Linux, by kind of page. Run: `java MissCost.java`.
public class MissCost {
  private static final long BYTES = 1L << 30;
  private static final int READS = 2_000_000;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  public static void main(String[] args) throws Throwable {
    Linker linker = Linker.nativeLinker();
    var madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment memory = arena.allocate(BYTES, 2 << 20);
      measure("memory", memory);
      madvise.invoke(memory, BYTES, MADV_DONTNEED);
      madvise.invoke(memory, BYTES, MADV_HUGEPAGE);
      measure("huge pages", memory);
    }
    for (int chunk : new int[] {64 << 10, 2 << 20}) {
      try (Arena arena = Arena.ofConfined();
          var file = FileChannel.open(Path.of("miss.tmp"), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
        ByteBuffer zeros = ByteBuffer.allocateDirect(chunk);
        for (long at = 0; at < BYTES; at += chunk) {
          file.write(zeros.clear(), at);
        }
        measure("file by " + chunk, file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, arena));
      }
    }
  }

  private static void measure(String name, MemorySegment zeros) {
    for (long at = 0; at < BYTES; at += 4096) {
      zeros.set(JAVA_LONG, at, 0);
    }
    for (int round = 0; round < 2; round++) {
      long state = 1;
      long sum = 0;
      long start = System.nanoTime();
      for (int i = 0; i < READS; i++) {
        state = next(state) + zeros.get(JAVA_LONG, (state >>> 34) & ~7L);
      }
      long middle = System.nanoTime();
      for (int i = 0; i < READS; i++) {
        state = next(state);
        sum += zeros.get(JAVA_LONG, (state >>> 34) & ~7L);
      }
      long end = System.nanoTime() + sum;
      if (round > 0) {
        System.out.printf(
            "%s: dependent %d ns, overlapped %d ns%n", name, (middle - start) / READS, (end - middle) / READS);
      }
    }
  }

  private static long next(long state) {
    return state * 6364136223846793005L + 1442695040888963407L;
  }
}
