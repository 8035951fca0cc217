package io.nereid.protocol.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates the codec of a record: the straight-line class that one would write for it. Reflection
 * would box every field and defeat inlining (journal/payment-cost.md).
 */
final class RecordCodecGenerator {
  private static final ClassDesc CODEC = describe(Codec.class);
  private static final ClassDesc ENCODER = describe(Encoder.class);
  private static final ClassDesc DECODER = describe(Decoder.class);
  private static final ClassDesc MALFORMED = describe(MalformedException.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, ENCODER, CD_Object);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, DECODER);

  /** The local variables of the generated methods' parameters. */
  private static final int BUFFER_SLOT = 1;

  private static final int VALUE_SLOT = 2;

  private final ClassDesc record;
  private final RecordComponent[] components;

  private RecordCodecGenerator(Class<?> type) {
    record = describe(type);
    components = type.getRecordComponents();
  }

  static Codec<?> generate(Class<?> type) throws ReflectiveOperationException {
    RecordCodecGenerator generator = new RecordCodecGenerator(type);
    byte[] classFile =
        ClassFile.of()
            .build(
                ClassDesc.of(type.getName() + "$Codec"),
                builder ->
                    builder
                        .withInterfaceSymbols(CODEC)
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody("write", WRITE, ClassFile.ACC_PUBLIC, generator::emitWrite)
                        .withMethodBody("read", READ, ClassFile.ACC_PUBLIC, generator::emitRead));
    List<Codec<Object>> componentCodecs =
        Stream.of(generator.components)
            .map(component -> DerivedCodecs.getCodec(component.getAnnotatedType()))
            .toList();
    // A nestmate may use a private record. The class data makes each component's codec a constant.
    MethodHandles.Lookup generated =
        MethodHandles.privateLookupIn(type, MethodHandles.lookup())
            .defineHiddenClassWithClassData(
                classFile, componentCodecs, true, MethodHandles.Lookup.ClassOption.NESTMATE);
    var constructor = generated.lookupClass().getDeclaredConstructor();
    constructor.setAccessible(true);
    return (Codec<?>) constructor.newInstance();
  }

  private void emitWrite(CodeBuilder code) {
    for (int index = 0; index < components.length; index++) {
      ClassDesc type = describe(components[index].getType());
      if (hasOwnMethods(components[index])) {
        code.aload(VALUE_SLOT)
            .checkcast(record)
            .invokevirtual(record, components[index].getName(), MethodTypeDesc.of(type))
            .aload(BUFFER_SLOT)
            .invokevirtual(type, "writeTo", MethodTypeDesc.of(ENCODER, ENCODER))
            .pop();
        continue;
      }
      if (!type.isPrimitive()) {
        loadCodec(code, index);
      }
      code.aload(BUFFER_SLOT)
          .aload(VALUE_SLOT)
          .checkcast(record)
          .invokevirtual(record, components[index].getName(), MethodTypeDesc.of(type));
      if (type.isPrimitive()) {
        code.invokevirtual(
            ENCODER, "write" + getPrimitiveName(type), MethodTypeDesc.of(CD_void, type));
      } else {
        code.invokeinterface(CODEC, "write", WRITE);
      }
    }
    code.return_();
  }

  private void emitRead(CodeBuilder code) {
    List<ClassDesc> types =
        Stream.of(components).map(component -> describe(component.getType())).toList();
    int nameSlot = code.allocateLocal(TypeKind.REFERENCE);
    code.ldc("").astore(nameSlot);
    Label start = code.newBoundLabel();
    code.new_(record).dup();
    for (int index = 0; index < components.length; index++) {
      ClassDesc type = types.get(index);
      code.ldc(components[index].getName()).astore(nameSlot);
      if (type.isPrimitive()) {
        code.aload(BUFFER_SLOT)
            .invokevirtual(DECODER, "read" + getPrimitiveName(type), MethodTypeDesc.of(type));
      } else if (hasOwnMethods(components[index])) {
        code.aload(BUFFER_SLOT).invokestatic(type, "read", MethodTypeDesc.of(type, DECODER));
      } else {
        loadCodec(code, index)
            .aload(BUFFER_SLOT)
            .invokeinterface(CODEC, "read", READ)
            .checkcast(type);
      }
    }
    Label end = code.newBoundLabel();
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
    code.exceptionCatch(start, end, code.newBoundLabel(), MALFORMED)
        .aload(nameSlot)
        .invokevirtual(MALFORMED, "withField", MethodTypeDesc.of(MALFORMED, CD_String))
        .athrow();
  }

  private static boolean hasOwnMethods(RecordComponent component) {
    return Writable.class.isAssignableFrom(component.getType())
        && !component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  private static CodeBuilder loadCodec(CodeBuilder code, int index) {
    return code.ldc(DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, CODEC, index));
  }

  private static String getPrimitiveName(ClassDesc type) {
    return type.equals(CD_boolean)
        ? "Boolean"
        : type.equals(CD_int) ? "NonNegativeInt" : "NonNegativeLong";
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
