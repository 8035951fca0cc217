package io.nereid.protocol.codec;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V17;
import static org.objectweb.asm.Type.getInternalName;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;

/**
 * Generates the codec of a record: the straight-line class that one would write for it. Reflection
 * would box every field and defeat inlining (journal/payment-cost.md).
 */
final class RecordCodecGenerator {
  private static final String WRITE = describeMethod(void.class, Encoder.class, Object.class);
  private static final String READ = describeMethod(Object.class, Decoder.class);
  private static final Handle CLASS_DATA_AT =
      new Handle(
          H_INVOKESTATIC,
          getInternalName(MethodHandles.class),
          "classDataAt",
          describeMethod(
              Object.class, MethodHandles.Lookup.class, String.class, Class.class, int.class),
          false);

  // The local variables of the generated methods.
  private static final int BUFFER_SLOT = 1;
  private static final int VALUE_SLOT = 2;
  private static final int FIELD_NAME_SLOT = 2;

  private final Class<?> record;
  private final RecordComponent[] components;

  private RecordCodecGenerator(Class<?> type) {
    record = type;
    components = type.getRecordComponents();
  }

  static Codec<?> generate(Class<?> type) throws ReflectiveOperationException {
    RecordCodecGenerator generator = new RecordCodecGenerator(type);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
    writer.visit(
        V17,
        ACC_PUBLIC,
        getInternalName(type) + "$Codec",
        null,
        getInternalName(Object.class),
        new String[] {getInternalName(Codec.class)});
    addMethod(writer, "<init>", "()V", RecordCodecGenerator::emitConstructor);
    addMethod(writer, "write", WRITE, generator::emitWrite);
    addMethod(writer, "read", READ, generator::emitRead);
    List<Codec<Object>> componentCodecs =
        Stream.of(generator.components)
            .map(component -> DerivedCodecs.getCodec(component.getAnnotatedType()))
            .toList();
    // A nestmate may use a private record. The class data makes each component's codec a constant.
    MethodHandles.Lookup generated =
        MethodHandles.privateLookupIn(type, MethodHandles.lookup())
            .defineHiddenClassWithClassData(
                writer.toByteArray(),
                componentCodecs,
                true,
                MethodHandles.Lookup.ClassOption.NESTMATE);
    var constructor = generated.lookupClass().getDeclaredConstructor();
    constructor.setAccessible(true);
    return (Codec<?>) constructor.newInstance();
  }

  private static void addMethod(
      ClassWriter writer, String name, String descriptor, Consumer<MethodVisitor> body) {
    MethodVisitor code = writer.visitMethod(ACC_PUBLIC, name, descriptor, null, null);
    code.visitCode();
    body.accept(code);
    code.visitMaxs(0, 0);
    code.visitEnd();
  }

  private static void emitConstructor(MethodVisitor code) {
    code.visitVarInsn(ALOAD, 0);
    emitCall(code, INVOKESPECIAL, Object.class, "<init>", "()V");
    code.visitInsn(RETURN);
  }

  private void emitWrite(MethodVisitor code) {
    for (int index = 0; index < components.length; index++) {
      Class<?> type = components[index].getType();
      if (type.isPrimitive()) {
        code.visitVarInsn(ALOAD, BUFFER_SLOT);
        loadComponent(code, components[index]);
        emitCall(
            code,
            INVOKEVIRTUAL,
            Encoder.class,
            "write" + getPrimitiveName(type),
            describeMethod(void.class, type));
      } else if (hasOwnMethods(components[index])) {
        loadComponent(code, components[index]);
        code.visitVarInsn(ALOAD, BUFFER_SLOT);
        emitCall(
            code, INVOKEVIRTUAL, type, "writeTo", describeMethod(Encoder.class, Encoder.class));
        code.visitInsn(POP);
      } else {
        loadCodec(code, index);
        code.visitVarInsn(ALOAD, BUFFER_SLOT);
        loadComponent(code, components[index]);
        emitCall(code, INVOKEINTERFACE, Codec.class, "write", WRITE);
      }
    }
    code.visitInsn(RETURN);
  }

  private void emitRead(MethodVisitor code) {
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    Label start = new Label();
    Label end = new Label();
    Label handler = new Label();
    code.visitTryCatchBlock(start, end, handler, getInternalName(MalformedException.class));
    storeFieldName(code, "");
    code.visitLabel(start);
    code.visitTypeInsn(NEW, getInternalName(record));
    code.visitInsn(DUP);
    for (int index = 0; index < components.length; index++) {
      Class<?> type = types[index];
      storeFieldName(code, components[index].getName());
      if (type.isPrimitive()) {
        code.visitVarInsn(ALOAD, BUFFER_SLOT);
        emitCall(
            code,
            INVOKEVIRTUAL,
            Decoder.class,
            "read" + getPrimitiveName(type),
            describeMethod(type));
      } else if (hasOwnMethods(components[index])) {
        code.visitVarInsn(ALOAD, BUFFER_SLOT);
        emitCall(code, INVOKESTATIC, type, "read", describeMethod(type, Decoder.class));
      } else {
        loadCodec(code, index);
        code.visitVarInsn(ALOAD, BUFFER_SLOT);
        emitCall(code, INVOKEINTERFACE, Codec.class, "read", READ);
        code.visitTypeInsn(CHECKCAST, getInternalName(type));
      }
    }
    code.visitLabel(end);
    emitCall(code, INVOKESPECIAL, record, "<init>", describeMethod(void.class, types));
    code.visitInsn(ARETURN);
    code.visitLabel(handler);
    code.visitVarInsn(ALOAD, FIELD_NAME_SLOT);
    emitCall(
        code,
        INVOKEVIRTUAL,
        MalformedException.class,
        "withField",
        describeMethod(MalformedException.class, String.class));
    code.visitInsn(ATHROW);
  }

  private static boolean hasOwnMethods(RecordComponent component) {
    return Writable.class.isAssignableFrom(component.getType())
        && !component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  private void loadComponent(MethodVisitor code, RecordComponent component) {
    code.visitVarInsn(ALOAD, VALUE_SLOT);
    code.visitTypeInsn(CHECKCAST, getInternalName(record));
    emitCall(code, INVOKEVIRTUAL, record, component.getName(), describeMethod(component.getType()));
  }

  private static void loadCodec(MethodVisitor code, int index) {
    code.visitLdcInsn(
        new ConstantDynamic(
            ConstantDescs.DEFAULT_NAME, Codec.class.descriptorString(), CLASS_DATA_AT, index));
  }

  private static void storeFieldName(MethodVisitor code, String name) {
    code.visitLdcInsn(name);
    code.visitVarInsn(ASTORE, FIELD_NAME_SLOT);
  }

  private static void emitCall(
      MethodVisitor code, int opcode, Class<?> owner, String name, String descriptor) {
    code.visitMethodInsn(opcode, getInternalName(owner), name, descriptor, owner.isInterface());
  }

  private static String getPrimitiveName(Class<?> type) {
    return type == boolean.class
        ? "Boolean"
        : type == int.class ? "NonNegativeInt" : "NonNegativeLong";
  }

  private static String describeMethod(Class<?> result, Class<?>... parameters) {
    return MethodType.methodType(result, parameters).descriptorString();
  }
}
