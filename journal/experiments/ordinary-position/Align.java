import dev.waypost.engine.judge.*;
import dev.waypost.engine.lane.*;

/// Prints where in a cache line each of some frames begins, and the kernel's ns a position on it.
/// It needs compressed references, and the node's options.
public class Align {
  public static void main(String[] args) throws Exception {
    var field = sun.misc.Unsafe.class.getDeclaredField("theUnsafe");
    field.setAccessible(true);
    var unsafe = (sun.misc.Unsafe) field.get(null);
    Kernel kernel = JudgeLanes.formula().compile().orElseThrow();
    var warm = new Frame();
    for (long end = System.nanoTime() + 7_000_000_000L; System.nanoTime() < end; ) kernel.run(warm, 64);
    var cells = Frame.class.getDeclaredField("cells");
    cells.setAccessible(true);
    Object[] padding = new Object[16];
    for (int i = 0; i < padding.length; i++) {
      padding[i] = new byte[8 * (i % 3)];
      var frame = new Frame();
      Object[] holder = {cells.get(frame)};
      long best = Long.MAX_VALUE;
      for (int round = 0; round < 20; round++) {
        long began = System.nanoTime();
        for (int run = 0; run < 2000; run++) kernel.run(frame, 64);
        best = Math.min(best, System.nanoTime() - began);
      }
      System.out.printf("%d: %.1f%n", (unsafe.getInt(holder, 16L) + 16) & 63, best / 128000.0);
    }
  }
}
