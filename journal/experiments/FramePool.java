import io.netty.buffer.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/// The CPU of allocating bursts of large frames, by the size of the pool's chunks.
public class FramePool {
  public static void main(String[] args) {
    var clock = ManagementFactory.getThreadMXBean();
    for (int order : new int[] {9, 9, 10, 11})
      for (int[] burst : new int[][] {{1, 1}, {1, 4}, {2, 1}, {2, 2}}) {
        var pool = new PooledByteBufAllocator(true, 0, 1, 8192, order, 0, 0, false);
        long before = clock.getCurrentThreadCpuTime();
        for (int i = 0; i < 300; i++) {
          List<ByteBuf> frames = new ArrayList<>();
          for (int k = 0; k < burst[1]; k++) frames.add(pool.directBuffer(128 + (burst[0] << 20)));
          frames.forEach(ByteBuf::release);
        }
        System.out.printf("chunk %d MiB, %d x %d MiB: %d us a frame%n", 8 << order >> 10, burst[1], burst[0],
            (clock.getCurrentThreadCpuTime() - before) / 300_000 / burst[1]);
      }
  }
}
