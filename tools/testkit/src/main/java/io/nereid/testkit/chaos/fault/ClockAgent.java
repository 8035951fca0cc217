package io.nereid.testkit.chaos.fault;

import io.nereid.runtime.config.JsonFiles;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A Java agent that adds the milliseconds in a file to the wall clock of a node's event loop. */
public final class ClockAgent {
  private static final String LOOP_CLASS = "io/nereid/runtime/netty/NettyEventLoop";
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  private static volatile long offsetMillis;
  private static volatile boolean isRedirected;

  private ClockAgent() {}

  public static void premain(String offsetFile, Instrumentation instrumentation)
      throws ClassNotFoundException {
    Thread.ofPlatform().daemon().name("clock-agent").start(() -> followFile(Path.of(offsetFile)));
    ClassFileTransformer transformer =
        new ClassFileTransformer() {
          @Override
          public byte @Nullable [] transform(
              ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] code) {
            return LOOP_CLASS.equals(name) ? redirectClock(code) : null;
          }
        };
    instrumentation.addTransformer(transformer);
    // An agent that no longer matches the runtime would otherwise pass every run.
    Class<?> loopClass =
        Class.forName(LOOP_CLASS.replace('/', '.'), false, ClockAgent.class.getClassLoader());
    // While a transformer exists, the JVM reads the class file of every archived class too.
    instrumentation.removeTransformer(transformer);
    if (!isRedirected) {
      throw new IllegalStateException(loopClass + " does not call System.currentTimeMillis");
    }
  }

  /** Replaces {@link System#currentTimeMillis} in the transformed class. */
  public static long currentTimeMillis() {
    return System.currentTimeMillis() + offsetMillis;
  }

  private static byte[] redirectClock(byte[] code) {
    CodeTransform redirect =
        (builder, element) -> {
          if (element instanceof InvokeInstruction call
              && call.owner().name().equalsString("java/lang/System")
              && call.name().equalsString("currentTimeMillis")) {
            isRedirected = true;
            builder.invokestatic(
                ClassDesc.of(ClockAgent.class.getName()), "currentTimeMillis", call.typeSymbol());
          } else {
            builder.with(element);
          }
        };
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(code), ClassTransform.transformingMethodBodies(redirect));
  }

  private static void followFile(Path file) {
    while (true) {
      offsetMillis = Files.exists(file) ? JsonFiles.read(file, Integer.class) : 0;
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }
}
