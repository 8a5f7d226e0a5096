package dev.waypost.engine.lane;

import dev.waypost.engine.lane.Formula.Form;
import dev.waypost.engine.lane.Formula.Kind;

/// A `float` in each lane, as a term of a [Formula]. The operations give the bits that Java's do.
/// Only `min` and `max` differ, for NaN and for zeros of opposite signs.
public record FloatLanes(Formula formula, int term) {
  public FloatLanes plus(FloatLanes other) {
    return binary("ADD", other);
  }

  public FloatLanes plus(float value) {
    return plus(formula.of(value));
  }

  public FloatLanes minus(FloatLanes other) {
    return binary("SUB", other);
  }

  public FloatLanes minus(float value) {
    return minus(formula.of(value));
  }

  public FloatLanes times(FloatLanes other) {
    return binary("MUL", other);
  }

  public FloatLanes times(float value) {
    return times(formula.of(value));
  }

  public FloatLanes over(FloatLanes other) {
    return binary("DIV", other);
  }

  public FloatLanes over(float value) {
    return over(formula.of(value));
  }

  public FloatLanes min(FloatLanes other) {
    return below(other).pick(this, other);
  }

  public FloatLanes min(float value) {
    return min(formula.of(value));
  }

  public FloatLanes max(FloatLanes other) {
    return above(other).pick(this, other);
  }

  public FloatLanes max(float value) {
    return max(formula.of(value));
  }

  /// `value / this`.
  public FloatLanes under(float value) {
    return formula.of(value).over(this);
  }

  public FloatLanes squared() {
    return times(this);
  }

  /// The squared length of a vector.
  public static FloatLanes square(FloatLanes east, FloatLanes north) {
    return east.squared().plus(north.squared());
  }

  public FloatLanes root() {
    return with(Form.UNARY, "SQRT", 0, term);
  }

  public FloatLanes abs() {
    return with(Form.UNARY, "ABS", 0, term);
  }

  /// As a cast.
  public IntLanes toInt() {
    return new IntLanes(formula, formula.add(Kind.INTS, Form.CONVERT, "F2I", 0, term));
  }

  /// As [Math#round], for numbers that an `int` holds.
  public IntLanes round() {
    IntLanes whole = toInt();
    FloatLanes rest = minus(whole.toFloat());
    return rest.atLeast(0.5f).pick(whole.plus(1), rest.below(-0.5f).pick(whole.minus(1), whole));
  }

  /// As [Float#floatToRawIntBits].
  public IntLanes bits() {
    return new IntLanes(formula, formula.add(Kind.INTS, Form.REINTERPRET, "", 0, term));
  }

  public Mask below(float value) {
    return compare("LT", formula.of(value));
  }

  public Mask below(FloatLanes other) {
    return compare("LT", other);
  }

  public Mask atMost(float value) {
    return compare("LE", formula.of(value));
  }

  public Mask above(float value) {
    return compare("GT", formula.of(value));
  }

  public Mask above(FloatLanes other) {
    return compare("GT", other);
  }

  public Mask atLeast(float value) {
    return compare("GE", formula.of(value));
  }

  public Mask atLeast(FloatLanes other) {
    return compare("GE", other);
  }

  public Mask is(float value) {
    return compare("EQ", formula.of(value));
  }

  private Mask compare(String operator, FloatLanes other) {
    return new Mask(
        formula, formula.add(Kind.MASK_OF_FLOATS, Form.COMPARE, operator, 0, term, other.term));
  }

  private FloatLanes binary(String operator, FloatLanes other) {
    return with(Form.BINARY, operator, 0, term, other.term);
  }

  private FloatLanes with(Form form, String operator, int number, Integer... operands) {
    return new FloatLanes(formula, formula.add(Kind.FLOATS, form, operator, number, operands));
  }
}
