package dev.waypost.engine.lane;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.waypost.engine.lane.Formula.Form;
import dev.waypost.engine.lane.Formula.Term;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Makes a class of a [Formula].
///
/// The JVM keeps a vector in a register only within one compiled method, and stops inlining the
/// Vector API in a long one. So the terms are cut into stages, each a method that calls nothing of
/// ours. What a later stage needs is kept in the [Frame].
final class KernelWriter {
  private static final int STAGE_TERMS = 60;

  private static final ClassDesc BASE = ClassDesc.of(Kernel.class.getName());
  private static final ClassDesc SELF = ClassDesc.of(Kernel.class.getName() + "OfFormula");
  private static final MethodTypeDesc STAGE = MethodTypeDesc.of(CD_void, VectorCode.CELLS, CD_int);

  private final List<Term> terms;
  private final List<List<Integer>> stages = new ArrayList<>();

  /// By term, the last stage that has it as an operand.
  private final int[] lastStages;

  /// By term, the cell where it is kept between stages.
  private final Map<Integer, Integer> kept = new HashMap<>();

  private int width;

  KernelWriter(List<Term> terms) {
    this.terms = terms;
    lastStages = new int[terms.size()];
    var needed = new BitSet();
    for (int number = terms.size() - 1; number >= 0; number--) {
      if (needed.get(number) || terms.get(number).form() == Form.WRITE) {
        needed.set(number);
        terms.get(number).operands().forEach(needed::set);
      }
    }
    needed.stream().filter(number -> !isAtHand(number)).forEach(this::addToStage);
  }

  /// Whether each stage can have it as cheaply as it could fetch it.
  private boolean isAtHand(int number) {
    return terms.get(number).operands().isEmpty();
  }

  private void addToStage(int number) {
    if (stages.isEmpty() || stages.getLast().size() == STAGE_TERMS) {
      stages.add(new ArrayList<>());
    }
    stages.getLast().add(number);
    terms.get(number).operands().forEach(operand -> lastStages[operand] = stages.size() - 1);
  }

  /// @throws LinkageError if this JVM's Vector API is not as expected
  Kernel define() {
    try {
      width = VectorCode.width();
      byte[] bytes = ClassFile.of().build(SELF, this::writeClass);
      Class<?> defined = MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
      return (Kernel) defined.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a formula could not be compiled", e);
    }
  }

  private void writeClass(ClassBuilder type) {
    type.withSuperclass(BASE);
    type.withMethodBody(
        INIT_NAME,
        MTD_void,
        ClassFile.ACC_PUBLIC,
        code -> code.aload(0).invokespecial(BASE, INIT_NAME, MTD_void).return_());
    type.withMethodBody(
        "width",
        MethodTypeDesc.of(CD_int),
        ClassFile.ACC_PUBLIC,
        code -> code.loadConstant(width).ireturn());
    type.withMethodBody("runVector", STAGE, 0, this::callStages);
    for (int i = 0; i < stages.size(); i++) {
      int stage = i;
      type.withMethodBody(
          "stage" + stage, STAGE, ClassFile.ACC_STATIC, code -> writeStage(stage, code));
    }
  }

  private void callStages(CodeBuilder code) {
    for (int stage = 0; stage < stages.size(); stage++) {
      code.aload(1).iload(2).invokestatic(SELF, "stage" + stage, STAGE);
    }
    code.return_();
  }

  private void writeStage(int stage, CodeBuilder code) {
    // These two tell the JVM that every index is within bounds.
    Label end = code.newLabel();
    code.aload(0).arraylength().loadConstant(Frame.CELLS).if_icmpne(end);
    code.iload(1).loadConstant(Frame.LANES - width).iand().istore(1);
    var vectors = new VectorCode(code);
    Map<Integer, Integer> variables = new HashMap<>();
    for (int number : stages.get(stage)) {
      Term term = terms.get(number);
      vectors.write(term, operand -> push(operand, variables, vectors));
      if (term.form() != Form.WRITE) {
        code.astore(variables.computeIfAbsent(number, _ -> code.allocateLocal(TypeKind.REFERENCE)));
      }
      if (lastStages[number] > stage) {
        push(number, variables, vectors);
        vectors.keep(term.kind(), lendCell(number));
      }
    }
    kept.keySet().removeIf(number -> lastStages[number] == stage);
    code.labelBinding(end).return_();
  }

  private void push(int number, Map<Integer, Integer> variables, VectorCode vectors) {
    CodeBuilder code = vectors.code();
    Integer variable = variables.get(number);
    if (variable != null) {
      code.aload(variable);
      return;
    }
    Integer cell = kept.get(number);
    if (cell == null) {
      vectors.write(terms.get(number), _ -> {});
    } else {
      vectors.fetch(terms.get(number).kind(), cell);
    }
    code.dup()
        .astore(variables.computeIfAbsent(number, _ -> code.allocateLocal(TypeKind.REFERENCE)));
  }

  private int lendCell(int number) {
    int cell = Frame.COLUMNS * Frame.LANES;
    while (kept.containsValue(cell)) {
      cell += width;
    }
    if (cell + width > Frame.CELLS) {
      throw new LinkageError("a frame has no room for a formula with vectors of " + width);
    }
    kept.put(number, cell);
    return cell;
  }
}
