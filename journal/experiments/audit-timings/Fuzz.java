package dev.waypost.engine;
import dev.waypost.model.*; import java.util.*; import java.nio.file.*; import java.time.*; import java.util.stream.*;
import dev.waypost.engine.recall.*; import dev.waypost.engine.tick.*; import dev.waypost.engine.storage.Spill; import dev.waypost.geo.shape.Shape; import dev.waypost.geo.zone.Zone;
public class Fuzz {
  record Row(int tick, long epoch, long seq, long time, Position p) {}
  static final long T0 = Trip.START_MILLIS; static final boolean V = Boolean.getBoolean("v");
  static Trip trip() { Trip t = new Trip().strict(); if (Boolean.getBoolean("v4")) { var p = new dev.waypost.engine.pipeline.Pipeline(t.zones.catalog(), Spill.HEAP); p.world.rules=Rules.V4; t.engine=new Engine(p); } t.wallMillis -= 5000;
    t.edit(IntStream.range(-12, 12).boxed().flatMap(i -> Stream.of(Trip.zone("x"+i, Shape.box(i*.0008+.00005, 50.9, i*.0008+.00045, 51.1)), Trip.zone("y"+i, Shape.box(-.1, 51.004+i*.0008+.00005, .1, 51.004+i*.0008+.00045)))).toArray(Zone[]::new));
    t.pass(Duration.ofSeconds(5)); return t; }
  static List<String> lines(Trip t) { return t.alerts().stream().map(a -> Trip.line(a) + " " + (a.timeMillis()-T0)).toList(); }
  final Trip t = trip(); final KeptTracks kept = new KeptTracks(Spill.HEAP); final Random r; long trace, stand, answerAt, lookMillis; Recall pending; String last=""; List<Position> due = new ArrayList<>();
  Fuzz(long seed) throws Exception { r = new Random(seed * 0x9E3779B97F4A7C15L); t.answerNone(); lookMillis = r.nextBoolean() ? 200 : 2000; }
  void until(long at) { while (t.wallMillis < at) { t.delays = Map.of(Tick.EVERYONE, Delay.LEAST);
      var rc = t.engine.recalls(); long step = Math.min(100, at - t.wallMillis);
      if (pending != null && t.wallMillis >= answerAt) { rc.give(List.of(pending)); pending = null; if (V) System.out.println("  answer"); }
      t.pass(Duration.ofMillis(step), t.wallMillis < stand ? Set.of(Trip.OPERATOR) : Set.of(), Set.of());
      if (pending == null && rc.areAwaited()) for (var a : rc.askers(1)) { pending = rc.lookUpOf(a).map(kept::answer).orElse(null); answerAt = t.wallMillis + r.nextLong(lookMillis); }
      if (V) last = Probe.show(t, last, ""); } }
  void send(List<Position> rows) { if (rows.isEmpty()) return;
    PositionWriter w = new PositionWriter(); rows.forEach(w::add); PositionBatch b = new PositionBatch(); b.decode(w.array(), 0, w.size()); kept.add(b, t.wallMillis);
    t.send(rows, t.wallMillis - rows.getLast().timeMillis() > 30000);
    trace = trace * 31 + t.status().held();
    if (V) last = Probe.show(t, "", " <- " + rows.stream().map(q -> (q.seq()<0?"":q.seq())+"@"+(q.timeMillis()-T0)%10000000).toList()); }
  List<String> play(List<Row> rows) {
    Deque<long[]> outs = new ArrayDeque<>(); long a = 26500 + r.nextInt(1500), e = a + 15000 + r.nextInt(r.nextBoolean()?5000:20000); outs.add(new long[]{a, e});
    a = e + 7000 + r.nextInt(8000); e = a + 16000 + r.nextInt(8000); outs.add(new long[]{a, e}); a = e + 3000 + r.nextInt(5000); outs.add(new long[]{a, a + 66000 + r.nextInt(6000)});
    int slow = 100 + r.nextInt(r.nextBoolean() ? 200 : 800); if (r.nextInt(8) == 0) outs.clear();
    for (int tick = 0; tick < 180; ) {
      until(T0 + tick * 500L); int from = tick, end = (int) Math.min(180, Math.max(tick + 1, Math.min((t.wallMillis - T0) / 500, tick + 6))); tick = end;
      List<Position> batch = rows.stream().filter(x -> x.tick >= from && x.tick < end).map(Row::p).toList();
      if (!outs.isEmpty() && t.wallMillis - T0 >= outs.peek()[0]) { if (r.nextInt(3) == 0) send(batch);
        t.pass(Duration.ofMillis(T0 + outs.remove()[1] - t.wallMillis), Set.of(Trip.OPERATOR), Set.of()); stand = t.wallMillis + 3000 + r.nextInt(3000);
        if (r.nextBoolean()) { send(batch); until(t.wallMillis + r.nextInt(2000)); } }
      until(t.wallMillis + 10 + r.nextInt(slow)); send(batch); until(t.wallMillis + 10 + r.nextInt(slow / 3));
    }
    until(t.wallMillis + 10000); for (int i = 0; i < 20; i++) { until(t.wallMillis + 300); t.seconds(5); } return lines(t); }
  public static void main(String[] a) throws Exception { int from = Integer.parseInt(a[2]), n = Integer.parseInt(a[3]);
    Files.readAllLines(Path.of(a[0])).stream().filter(l -> l.substring(0, l.indexOf(' ')).matches(a[1])).toList().parallelStream().forEach(l -> { String[] p = l.split(" "); List<Row> rows = new ArrayList<>();
      for (int i = 1; i < p.length; i++) { long[] f = Arrays.stream(p[i].split(",")).mapToLong(Long::parseLong).toArray();
        Position q = Position.of(Trip.OPERATOR, Trip.TRUCK, Math.max(0, f[2]), f[3], f[5]/1e7, f[4]/1e7); rows.add(new Row((int) f[0], f[1], f[2], f[3], f[2] < 0 ? Trip.withoutSeq(q) : q)); }
      TreeMap<Long, Position> first = new TreeMap<>(); rows.forEach(x -> first.putIfAbsent(x.time, x.p)); Trip twin = trip(); first.values().forEach(q -> twin.pass(Duration.ofMillis(500)).send(q)); List<String> want = lines(twin.seconds(4).seconds(200));
      List<String> bad = new ArrayList<>(); String how = "";
      for (int s = from; s < from + n; s++) try { Fuzz z = new Fuzz(s * 1000003L + p[0].hashCode()); List<String> got = z.play(rows); if (Boolean.getBoolean("v4")) { System.out.println(p[0]+" "+s+" "+z.trace+" "+got.hashCode()); continue; }
        if (V) { System.out.println("extra " + got.stream().filter(x -> !want.contains(x)).toList()); System.out.println("lacks " + want.stream().filter(x -> !got.contains(x)).toList()); }
        if (!got.equals(want)) { bad.add("" + s); int i = 0; while (i < got.size() && i < want.size() && got.get(i).equals(want.get(i))) i++; if (how.isEmpty()) how = (i < got.size() ? got.get(i) : "-") + " | " + (i < want.size() ? want.get(i) : "-"); } } catch (Exception|AssertionError x) { bad.add(s + "!" + x); }
      if (!bad.isEmpty()) System.out.println(p[0] + " " + bad.size() + "/" + n + " " + bad.subList(0, Math.min(4, bad.size())) + " " + how); });
  }
}
