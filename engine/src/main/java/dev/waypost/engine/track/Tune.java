package dev.waypost.engine.track;

final class Tune {
  static float f(String name, float value) {
    return Float.parseFloat(System.getProperty("t." + name, "" + value));
  }

  static final float f2 = f("slow", 1.5f);
  static final float SPD = f("spd", 12f);
  static final float DRAG = f("drag", 0.5f);
  static final float STANDK = f("standk", 1.1f);
  static final float C1 = f("c1", 9f);
  static final float C2 = f("c2", 7f);
  static final float QN = f("qn", 48f);
  static final float LONG = f("long", 240f);
  static final float CAP2 = f("cap2", 6f);
  static final float GAIN = f("gain", 1f);
  static final float WHITE = f("white", 1.5f);
  static final float Q0 = f("q0", 0.17f);
  static final float SWING = f("swing", 0.5f);
  static final float STAY = f("stay", 3.5f);
  static final float LOOSE = f("loose", 3.6f);
  static final float ASIDE = f("aside", 0.8f);
  static final float DETOUR = f("detour", 0.6f);
  static final float MINS = f("mins", 2f);
  static final float CEIL = f("ceil", 2f);
  static final float CRAWL = f("crawl", 50f);
  static final float UNDO = f("undo", 0.3f);
  static final float SMALL = f("small", 6f);
  static final float BEND = f("bend", 0.45f);
  static final float FLOOR = f("floor", 3.5f);
}
