package dev.waypost.engine;
import dev.waypost.model.*; import java.util.*; import java.nio.file.*; import java.time.*;
public class Probe {
  public static void main(String[] a) throws Exception {
    Trip t = Trip.nearA().strict(); String last=""; long stand=0;
    for (String l : Files.readAllLines(Path.of(a[0]))) {
      String[] p = l.split(" "); long at = Trip.START_MILLIS + Long.parseLong(p[0]);
      if (at - t.wallMillis > 10000) { t.pass(Duration.ofMillis(at - t.wallMillis), Set.of(Trip.OPERATOR), Set.of()); stand = at + Integer.getInteger("grace", 3000); }
 while (t.wallMillis < at) { t.pass(Duration.ofMillis(Math.min(50, at - t.wallMillis)), t.wallMillis < stand ? Set.of(Trip.OPERATOR) : Set.of(), Set.of()); last = show(t, last, ""); }
      List<Position> rows = new ArrayList<>();
      for (int i = 1; i < p.length; i += 4) { long seq = Long.parseLong(p[i]);
        Position q = Position.of(Trip.OPERATOR, Trip.TRUCK, Math.max(0,seq), Trip.START_MILLIS + Long.parseLong(p[i+1]), Long.parseLong(p[i+3])/1e7, Long.parseLong(p[i+2])/1e7);
        rows.add(seq < 0 ? Trip.withoutSeq(q) : q); }
      t.send(rows); last = show(t, "", " <- " + rows.stream().map(q -> q.seq()+"@"+(q.timeMillis()-Trip.START_MILLIS)).toList());
    }
    for (int i = 0; i < 400; i++) { t.pass(Duration.ofMillis(50)); last = show(t,last,""); }
  }
  static String show(Trip t, String last, String more) {
    var d = t.engine.queries().device(Trip.OPERATOR, Trip.TRUCK); if (d.isEmpty()) return last;
    var s = d.get(); String x = (s.place()==null? "-" : s.place().epoch()+":"+s.place().seq()) + " held " + s.held() + " " + t.waits();
    if (!x.equals(last)) System.out.println((t.wallMillis - Trip.START_MILLIS) + ": " + x + "" + more); return x;
  }
}
