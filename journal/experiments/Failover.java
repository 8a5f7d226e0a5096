package dev.waypost.cluster.raft;

// Times failovers after a silent cut. Compile it beside the cluster module's test classes.
import java.nio.file.*;
import java.util.*;

public class Failover {
  public static void main(String[] a) throws Exception {
    var root = Files.createTempDirectory(Path.of("/dev/shm"), "raft");
    var ms = Collections.synchronizedList(new ArrayList<Long>());
    try (var ex = java.util.concurrent.Executors.newFixedThreadPool(20)) {
      for (int i = 0; i < 20; i++) {
        int n = i;
        ex.submit(
            () -> {
              try (var g = new FaultyGroup(root.resolve("" + n))) {
                var r = new Random(n);
                for (int k = 0; k < 11; k++) {
                  g.assertSound();
                  Thread.sleep(300);
                  var l = g.awaitLeaderAmong(g.nodes());
                  for (int j = r.nextInt(20, 60); j > 0; j--) {
                    g.write(l, 0);
                    Thread.sleep(15);
                  }
                  var o = g.others(l);
                  if (r.nextBoolean()) {
                    g.cut(l, o.get(r.nextInt(2)));
                    g.write(l, 0);
                    Thread.sleep(20);
                  }
                  long t = System.nanoTime();
                  long t0 = l.group().get().term();
                  var tr = new StringBuilder();
                  String last = "";
                  o.forEach(x -> g.cut(l, x));
                  while (true) {
                    String now = "";
                    for (var x : o) {
                      var p = x.group().get().running();
                      now +=
                          p.division().getInfo().getCurrentRole().name().charAt(0)
                              + ""
                              + (p.term() - t0);
                    }
                    if (!now.equals(last)) {
                      tr.append(" " + (System.nanoTime() - t) / 1000000 + ":" + now);
                      last = now;
                    }
                    var s = o.stream().filter(x -> x.leads()).findAny();
                    if (s.isPresent())
                      try {
                        g.write(s.get(), 0).get();
                        break;
                      } catch (Exception e) {
                      }
                    Thread.sleep(5);
                  }
                  if (k > 0 && System.nanoTime() - t > 1500e6)
                    System.out.println("RES " + (System.nanoTime() - t) / 1000000 + tr);
                  if (k > 0) ms.add((System.nanoTime() - t) / 1000000);
                  g.heal();
                }
              } catch (Throwable e) {
                e.printStackTrace();
              }
              return null;
            });
      }
    }
    Collections.sort(ms);
    int n = ms.size();
    System.out.println(
        "RES n="
            + n
            + " p50="
            + ms.get(n / 2)
            + " p90="
            + ms.get(n * 9 / 10)
            + " p99="
            + ms.get(n * 99 / 100)
            + " max="
            + ms.getLast());
    dev.waypost.model.DurableFiles.deleteTree(root);
    Runtime.getRuntime().halt(0);
  }
}
