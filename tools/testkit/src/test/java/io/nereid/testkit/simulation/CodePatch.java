package io.nereid.testkit.simulation;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Replaces the calls of {@code calleeName} in one method of a compiled class.
 *
 * @param replacement emits code with the call's effect on the operand stack
 */
record CodePatch(
    String className,
    String methodName,
    String calleeName,
    BiConsumer<CodeBuilder, InvokeInstruction> replacement) {

  /** Throws if the method has no such call, so that a refactoring cannot disable a defect. */
  byte[] applyTo(byte[] classBytes) {
    AtomicInteger replacedCount = new AtomicInteger();
    CodeTransform transform =
        (code, element) -> {
          if (element instanceof InvokeInstruction call && call.name().equalsString(calleeName)) {
            replacedCount.incrementAndGet();
            replacement.accept(code, call);
          } else {
            code.with(element);
          }
        };
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofClassLoading(getClass().getClassLoader())));
    byte[] patched =
        classFile.transformClass(
            classFile.parse(classBytes),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(methodName), transform));
    if (replacedCount.get() == 0) {
      throw new IllegalStateException(
          className + "." + methodName + " has no call of " + calleeName + "; update the defect");
    }
    return patched;
  }
}
