package dev.waypost.engine.lane;

import dev.waypost.engine.lane.Formula.Form;
import dev.waypost.engine.lane.Formula.Kind;

/// An `int` in each lane, as a term of a [Formula].
public record IntLanes(Formula formula, int term) {
  public IntLanes plus(IntLanes other) {
    return binary("ADD", other);
  }

  public IntLanes plus(int value) {
    return plus(formula.of(value));
  }

  public IntLanes minus(IntLanes other) {
    return binary("SUB", other);
  }

  public IntLanes minus(int value) {
    return minus(formula.of(value));
  }

  public IntLanes times(IntLanes other) {
    return binary("MUL", other);
  }

  public IntLanes times(int value) {
    return times(formula.of(value));
  }

  public IntLanes and(IntLanes other) {
    return binary("AND", other);
  }

  public IntLanes and(int value) {
    return and(formula.of(value));
  }

  public IntLanes or(IntLanes other) {
    return binary("OR", other);
  }

  public IntLanes or(int value) {
    return or(formula.of(value));
  }

  public IntLanes min(IntLanes other) {
    return binary("MIN", other);
  }

  public IntLanes min(int value) {
    return min(formula.of(value));
  }

  public IntLanes max(IntLanes other) {
    return binary("MAX", other);
  }

  public IntLanes max(int value) {
    return max(formula.of(value));
  }

  public IntLanes xor(IntLanes other) {
    return binary("XOR", other);
  }

  public IntLanes shiftedLeft(int bits) {
    return with(Form.SHIFT, "LSHL", bits, term);
  }

  /// As `>>>`.
  public IntLanes shiftedRight(int bits) {
    return with(Form.SHIFT, "LSHR", bits, term);
  }

  public IntLanes abs() {
    return with(Form.UNARY, "ABS", 0, term);
  }

  public FloatLanes toFloat() {
    return new FloatLanes(formula, formula.add(Kind.FLOATS, Form.CONVERT, "I2F", 0, term));
  }

  /// As [Float#intBitsToFloat].
  public FloatLanes asFloat() {
    return new FloatLanes(formula, formula.add(Kind.FLOATS, Form.REINTERPRET, "", 0, term));
  }

  /// Whether any of these bits is set.
  public Mask has(int bits) {
    return and(bits).compare("NE", formula.of(0));
  }

  /// Both ends count.
  public Mask isBetween(int least, int most) {
    return minus(least).compare("ULE", formula.of(most - least));
  }

  public Mask below(int value) {
    return compare("LT", formula.of(value));
  }

  public Mask below(IntLanes other) {
    return compare("LT", other);
  }

  public Mask atMost(int value) {
    return compare("LE", formula.of(value));
  }

  public Mask atMost(IntLanes other) {
    return compare("LE", other);
  }

  public Mask above(int value) {
    return compare("GT", formula.of(value));
  }

  public Mask above(IntLanes other) {
    return compare("GT", other);
  }

  public Mask atLeast(int value) {
    return compare("GE", formula.of(value));
  }

  public Mask atLeast(IntLanes other) {
    return compare("GE", other);
  }

  public Mask is(int value) {
    return compare("EQ", formula.of(value));
  }

  public Mask is(IntLanes other) {
    return compare("EQ", other);
  }

  private Mask compare(String operator, IntLanes other) {
    return new Mask(
        formula, formula.add(Kind.MASK_OF_INTS, Form.COMPARE, operator, 0, term, other.term));
  }

  private IntLanes binary(String operator, IntLanes other) {
    return with(Form.BINARY, operator, 0, term, other.term);
  }

  private IntLanes with(Form form, String operator, int number, Integer... operands) {
    return new IntLanes(formula, formula.add(Kind.INTS, form, operator, number, operands));
  }
}
