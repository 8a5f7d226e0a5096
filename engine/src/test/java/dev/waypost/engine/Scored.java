package dev.waypost.engine;

import dev.waypost.model.Guess;
import java.util.List;

/// What the engine got wrong in one trip, and what it named.
record Scored(String trip, List<Mistake> mistakes, List<Guess> named) {
  /// @param times by the device's clock, of which a named stretch must hold one. With none, no name
  ///   excuses it
  record Mistake(String what, List<Long> times) {}

  static Scored of(String name, List<Mistake> mistakes, Trip played) {
    return new Scored(name, mistakes, played.engine.takeOutcome().guesses());
  }

  static Scored of(String name, boolean right, Trip played) {
    return of(name, right ? List.of() : List.of(new Mistake("misjudged", List.of())), played);
  }

  boolean hasUnnamedMistake() {
    return mistakes.stream().anyMatch(mistake -> mistake.times.stream().noneMatch(this::isNamed));
  }

  private boolean isNamed(long millis) {
    return named.stream()
        .anyMatch(each -> each.fromMillis() <= millis && millis <= each.toMillis());
  }
}
