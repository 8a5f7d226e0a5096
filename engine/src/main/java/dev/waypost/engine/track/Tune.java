package dev.waypost.engine.track;

final class Tune {
  static float f(String name, float value) {
    return Float.parseFloat(System.getProperty("t." + name, "" + value));
  }

  static final float MINS = f("mins", 2.5f);
  static final float CEIL = f("ceil", 5f);
  static final float LAG = f("lag", 1f);
  static final float CRAWL = f("crawl", 40f);
  static final float RET = f("ret", 1f);
  static final float UNDO = f("undo", 0.3f);
  static final float CURVE = f("curve", 0.4f);
  static final float HERMITE = f("hermite", 0.7f);
}
