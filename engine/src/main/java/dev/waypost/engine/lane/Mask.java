package dev.waypost.engine.lane;

import dev.waypost.engine.lane.Formula.Form;
import dev.waypost.engine.lane.Formula.Kind;

/// A `boolean` in each lane, as a term of a [Formula].
public record Mask(Formula formula, int term) {
  public Mask and(Mask other) {
    return logic("and", term, other.as(kind()));
  }

  public Mask andNot(Mask other) {
    return and(other.not());
  }

  public Mask or(Mask other) {
    return logic("or", term, other.as(kind()));
  }

  public Mask not() {
    return logic("not", term);
  }

  /// As `?:`.
  public IntLanes pick(IntLanes ifSo, IntLanes otherwise) {
    return new IntLanes(
        formula,
        formula.add(
            Kind.INTS, Form.BLEND, "", 0, otherwise.term(), ifSo.term(), as(Kind.MASK_OF_INTS)));
  }

  public IntLanes pick(int ifSo, IntLanes otherwise) {
    return pick(formula.of(ifSo), otherwise);
  }

  public FloatLanes pick(FloatLanes ifSo, FloatLanes otherwise) {
    return new FloatLanes(
        formula,
        formula.add(
            Kind.FLOATS,
            Form.BLEND,
            "",
            0,
            otherwise.term(),
            ifSo.term(),
            as(Kind.MASK_OF_FLOATS)));
  }

  public FloatLanes pick(float ifSo, FloatLanes otherwise) {
    return pick(formula.of(ifSo), otherwise);
  }

  public FloatLanes pick(float ifSo, float otherwise) {
    return pick(ifSo, formula.of(otherwise));
  }

  /// These bits where it holds, and 0 elsewhere.
  public IntLanes flag(int bits) {
    return pick(bits, formula.of(0));
  }

  private Kind kind() {
    return formula.kindOf(term);
  }

  private int as(Kind kind) {
    return kind == kind() ? term : formula.add(kind, Form.CAST, "", 0, term);
  }

  private Mask logic(String method, Integer... operands) {
    return new Mask(formula, formula.add(kind(), Form.LOGIC, method, 0, operands));
  }
}
