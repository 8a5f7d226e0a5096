package dev.waypost.engine.lane;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/// Works out some columns of a [Frame] from others. Operations on [IntLanes], [FloatLanes] and
/// [Mask]s only add terms to it. A term that is written twice is worked out once, and one that no
/// column needs not at all.
public final class Formula {
  /// The type of a term.
  enum Kind {
    INTS,
    FLOATS,
    MASK_OF_INTS,
    MASK_OF_FLOATS
  }

  /// What a term does with its operands.
  enum Form {
    READ,
    CONSTANT,
    WRITE,
    UNARY,
    BINARY,
    SHIFT,
    COMPARE,
    CONVERT,
    REINTERPRET,
    BLEND,
    CAST,
    LOGIC
  }

  /// @param operator the name of a field of `VectorOperators`, or of a method of a mask
  /// @param number a column, a constant's bits or the length of a shift
  /// @param operands the numbers of earlier terms
  record Term(Kind kind, Form form, String operator, int number, List<Integer> operands) {}

  private final List<Term> terms = new ArrayList<>();
  private final Map<Term, Integer> numbers = new HashMap<>();

  /// A column that the formula does not write.
  public IntLanes read(int column) {
    return new IntLanes(
        this, add(Kind.INTS, Form.READ, "", Objects.checkIndex(column, Frame.COLUMNS)));
  }

  public void write(int column, IntLanes value) {
    add(Kind.INTS, Form.WRITE, "", Objects.checkIndex(column, Frame.COLUMNS), value.term());
  }

  public IntLanes of(int value) {
    return new IntLanes(this, add(Kind.INTS, Form.CONSTANT, "", value));
  }

  public FloatLanes of(float value) {
    return new FloatLanes(
        this, add(Kind.FLOATS, Form.CONSTANT, "", Float.floatToRawIntBits(value)));
  }

  /// Empty unless the JVM was started with the module `jdk.incubator.vector`.
  public Optional<Kernel> compile() {
    return ModuleLayer.boot()
        .findModule(VectorCode.MODULE)
        .map(_ -> new KernelWriter(terms).define());
  }

  int add(Kind kind, Form form, String operator, int number, Integer... operands) {
    return numbers.computeIfAbsent(
        new Term(kind, form, operator, number, List.of(operands)),
        term -> {
          terms.add(term);
          return terms.size() - 1;
        });
  }

  Kind kindOf(int term) {
    return terms.get(term).kind();
  }
}
