package dev.waypost.cli.replay;

import java.util.ArrayList;
import java.util.BitSet;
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

  /// The numbers that some swap moves while adding less than `margin` to the cost of their own
  /// order.
  static BitSet inDoubt(int count, IntBinaryOperator stepCost, int margin) {
    var tour = new Tour(count, stepCost);
    var moved = new BitSet();
    for (int from = 1; from < count; from++) {
      for (int middle = from + 1; middle <= count; middle++) {
        for (int to = middle + 1; to <= count + 1; to++) {
          if (tour.rise(from, middle, to) < margin) {
            moved.set(from - 1, to - 1);
          }
        }
      }
    }
    return moved;
  }

  private boolean swapAll() {
    boolean swapped = false;
    for (int from = 1; from < order.size(); from++) {
      for (int middle = from + 1; middle < order.size(); middle++) {
        for (int to = middle + 1; to < order.size(); to++) {
          if (rise(from, middle, to) < 0) {
            Collections.rotate(order.subList(from, to), to - middle);
            swapped = true;
          }
        }
      }
    }
    return swapped;
  }

  private int rise(int from, int middle, int to) {
    return cost(from, middle)
        + cost(to, from)
        + cost(middle, to)
        - (cost(from, from) + cost(middle, middle) + cost(to, to));
  }

  /// From the item before one cut to the item after another.
  private int cost(int cut, int otherCut) {
    return costs[order.get(cut - 1)][order.get(otherCut)];
  }
}
