package dev.waypost.engine.lane;

import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.waypost.engine.lane.Formula.Kind;
import dev.waypost.engine.lane.Formula.Term;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.IntConsumer;

/// Writes the calls of the Vector API that terms stand for, in a method whose first two variables
/// are the cells of a [Frame] and a vector's first lane. Only this class knows that API, and only
/// by name, so the rest builds and runs without it.
record VectorCode(CodeBuilder code) {
  static final String MODULE = "jdk.incubator.vector";
  static final ClassDesc CELLS = CD_int.arrayType();

  private static final ClassDesc VECTOR = ClassDesc.of(MODULE, "Vector");
  private static final ClassDesc INTS = ClassDesc.of(MODULE, "IntVector");
  private static final ClassDesc FLOATS = ClassDesc.of(MODULE, "FloatVector");
  private static final ClassDesc MASK = ClassDesc.of(MODULE, "VectorMask");
  private static final ClassDesc SPECIES = ClassDesc.of(MODULE, "VectorSpecies");
  private static final ClassDesc OPERATORS = ClassDesc.of(MODULE, "VectorOperators");

  /// How many lanes this processor's vectors have.
  static int width() throws ReflectiveOperationException {
    Object species = Class.forName(MODULE + ".IntVector").getField("SPECIES_PREFERRED").get(null);
    return (int) Class.forName(MODULE + ".VectorSpecies").getMethod("length").invoke(species);
  }

  /// Leaves the term's value on the stack, unless it writes a column.
  ///
  /// @param operand puts the value of an earlier term there
  void write(Term term, IntConsumer operand) {
    ClassDesc type = typeOf(term.kind());
    ClassDesc other = type.equals(INTS) ? FLOATS : INTS;
    term.operands().stream().limit(1).forEach(operand::accept);
    Runnable rest = () -> term.operands().stream().skip(1).forEach(operand::accept);
    switch (term.form()) {
      case READ -> load(() -> inLane(term.number()));
      case WRITE -> store(() -> inLane(term.number()));
      case CONSTANT -> constant(type, term.number());
      case UNARY -> call(type, "lanewise", type, operator(term, "Unary"));
      case BINARY -> {
        ClassDesc operator = operator(term, "Binary");
        rest.run();
        call(type, "lanewise", type, operator, VECTOR);
      }
      case SHIFT -> {
        ClassDesc operator = operator(term, "Binary");
        code.loadConstant(term.number());
        call(type, "lanewise", type, operator, CD_int);
      }
      case COMPARE -> {
        ClassDesc operator = operator(term, "Comparison");
        rest.run();
        call(type, "compare", MASK, operator, VECTOR);
      }
      case CONVERT -> {
        ClassDesc operator = operator(term, "Conversion");
        code.loadConstant(0);
        call(other, "convert", VECTOR, operator, CD_int);
        code.checkcast(type);
      }
      case REINTERPRET -> reinterpretAs(type);
      case BLEND -> {
        rest.run();
        call(type, "blend", type, VECTOR, MASK);
      }
      case CAST -> cast(type);
      case LOGIC -> {
        rest.run();
        call(
            MASK,
            term.operator(),
            MASK,
            term.operands().stream().skip(1).map(_ -> MASK).toArray(ClassDesc[]::new));
      }
    }
  }

  /// Takes a value from the stack, and keeps it from this cell on.
  void keep(Kind kind, int cell) {
    if (kind == Kind.FLOATS) {
      reinterpretAs(INTS);
    } else if (kind != Kind.INTS) {
      cast(INTS);
      call(MASK, "toVector", VECTOR);
      code.checkcast(INTS);
    }
    store(() -> code.loadConstant(cell));
  }

  /// Puts it back on the stack.
  void fetch(Kind kind, int cell) {
    load(() -> code.loadConstant(cell));
    if (kind == Kind.FLOATS) {
      reinterpretAs(FLOATS);
    } else if (kind != Kind.INTS) {
      ClassDesc operator = operator("NE", "Comparison");
      constant(INTS, 0);
      call(INTS, "compare", MASK, operator, VECTOR);
      cast(typeOf(kind));
    }
  }

  private static ClassDesc typeOf(Kind kind) {
    return kind == Kind.INTS || kind == Kind.MASK_OF_INTS ? INTS : FLOATS;
  }

  private void inLane(int column) {
    code.iload(1).loadConstant(column * Frame.LANES).iadd();
  }

  private void load(Runnable index) {
    species(INTS).aload(0);
    index.run();
    code.invokestatic(INTS, "fromArray", MethodTypeDesc.of(INTS, SPECIES, CELLS, CD_int));
  }

  private void store(Runnable index) {
    code.aload(0);
    index.run();
    call(INTS, "intoArray", CD_void, CELLS, CD_int);
  }

  private void constant(ClassDesc type, int bits) {
    if (type.equals(INTS)) {
      species(type).loadConstant(bits);
    } else {
      species(type).loadConstant(Float.intBitsToFloat(bits));
    }
    code.invokestatic(
        type, "broadcast", MethodTypeDesc.of(type, SPECIES, type.equals(INTS) ? CD_int : CD_float));
  }

  private void reinterpretAs(ClassDesc type) {
    call(VECTOR, type.equals(INTS) ? "reinterpretAsInts" : "reinterpretAsFloats", type);
  }

  private void cast(ClassDesc type) {
    species(type);
    call(MASK, "cast", MASK, SPECIES);
  }

  private CodeBuilder species(ClassDesc type) {
    return code.getstatic(type, "SPECIES_PREFERRED", SPECIES);
  }

  private ClassDesc operator(Term term, String sort) {
    return operator(term.operator(), sort);
  }

  /// Puts an operator on the stack, and returns the type that methods take it as.
  private ClassDesc operator(String name, String sort) {
    try {
      Class<?> declared = Class.forName(MODULE + ".VectorOperators").getField(name).getType();
      code.getstatic(OPERATORS, name, ClassDesc.of(declared.getName()));
      return OPERATORS.nested(sort);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the Vector API has no operator " + name, e);
    }
  }

  private void call(ClassDesc owner, String method, ClassDesc result, ClassDesc... parameters) {
    code.invokevirtual(owner, method, MethodTypeDesc.of(result, parameters));
  }
}
