package io.nereid.testkit.chaos.fault;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.Instrumentation;
import java.util.Map;

/** A Java agent that adds the milliseconds in a file to the wall clock of a node's event loop. */
public final class ClockAgent {
  private static volatile long offsetMillis;

  private ClockAgent() {}

  public static void premain(String offsetFile, Instrumentation instrumentation)
      throws ClassNotFoundException {
    Agents.replaceCalls(
        instrumentation,
        "io.nereid.runtime.netty.NettyEventLoop",
        Map.of(
            "java/lang/System.currentTimeMillis",
            code ->
                code.invokestatic(
                    ClassDesc.of(ClockAgent.class.getName()),
                    "currentTimeMillis",
                    MethodTypeDesc.of(ConstantDescs.CD_long))));
    Agents.followSetting(offsetFile, Integer.class, offset -> offsetMillis = offset);
  }

  /** Replaces {@link System#currentTimeMillis} in the transformed class. */
  public static long currentTimeMillis() {
    return System.currentTimeMillis() + offsetMillis;
  }
}
