package dev.waypost.cli.replay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/// Improves an order by swapping neighbouring stretches of it, for as long as that lowers its cost.
final class Tour {
  /// It begins and ends with an item that costs nothing beside any other.
  private final List<Integer> order = new ArrayList<>();

  private final int[][] costs;

  private Tour(int count, IntBinaryOperator stepCost) {
    costs = new int[count + 1][count + 1];
    for (int i = 0; i < count * count; i++) {
      costs[i / count][i % count] = stepCost.applyAsInt(i / count, i % count);
    }
    order.add(count);
    IntStream.rangeClosed(0, count).forEach(order::add);
  }

  /// The numbers below `count`, in an order that costs no more than their own.
  static List<Integer> of(int count, IntBinaryOperator stepCost) {
    var tour = new Tour(count, stepCost);
    for (boolean better = true; better; ) {
      better = tour.swapAll();
    }
    return tour.order.subList(1, count + 1);
  }

  private boolean swapAll() {
    boolean swapped = false;
    for (int from = 1; from < order.size(); from++) {
      for (int middle = from + 1; middle < order.size(); middle++) {
        for (int to = middle + 1; to < order.size(); to++) {
          if (cost(from, middle) + cost(to, from) + cost(middle, to)
              < cost(from, from) + cost(middle, middle) + cost(to, to)) {
            Collections.rotate(order.subList(from, to), to - middle);
            swapped = true;
          }
        }
      }
    }
    return swapped;
  }

  /// From the item before one cut to the item after another.
  private int cost(int cut, int otherCut) {
    return costs[order.get(cut - 1)][order.get(otherCut)];
  }
}
