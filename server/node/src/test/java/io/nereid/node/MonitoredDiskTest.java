package io.nereid.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MonitoredDiskTest {
  @Test
  void reportsASyncWhileItHangs() throws InterruptedException {
    CompletableFuture<Boolean> entered = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    InvocationHandler hangingSync =
        (proxy, method, _) -> {
          if (method.getName().equals("sync")) {
            entered.complete(true);
            released.join();
          }
          return proxy;
        };
    Class<?>[] interfaces = {Disk.class, DiskFile.class};
    MonitoredDisk disk =
        new MonitoredDisk(
            (Disk) Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, hangingSync),
            "state");

    Thread writer = Thread.ofPlatform().start(disk.openDirectory("blocks").open("0.log")::sync);
    entered.join();
    assertThat(disk.findStall(Duration.ZERO)).startsWith("a sync of state/blocks/0.log has not");
    assertThat(disk.findStall(Duration.ofHours(1))).isNull();

    released.complete(true);
    writer.join();
    assertThat(disk.findStall(Duration.ZERO)).isNull();
  }

  static Stream<Method> listOperations() {
    return Stream.of(Disk.class, DiskFile.class)
        .flatMap(type -> Stream.of(type.getDeclaredMethods()))
        .filter(method -> Modifier.isAbstract(method.getModifiers()));
  }

  /** A mount that hangs blocks whichever operation comes first. */
  @ParameterizedTest
  @MethodSource("listOperations")
  void reportsEachOperationWhileItRuns(Method operation) throws ReflectiveOperationException {
    AtomicReference<Runnable> observer = new AtomicReference<>(() -> {});
    InvocationHandler handler =
        (proxy, method, _) -> {
          observer.get().run();
          return method.getReturnType().isInstance(proxy)
              ? proxy
              : createValue(method.getReturnType());
        };
    Class<?>[] interfaces = {Disk.class, DiskFile.class};
    MonitoredDisk disk =
        new MonitoredDisk(
            (Disk) Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, handler),
            "state");
    Object target = operation.getDeclaringClass().equals(Disk.class) ? disk : disk.open("0.log");
    List<String> stalls = new ArrayList<>();
    observer.set(() -> stalls.add(String.valueOf(disk.findStall(Duration.ZERO))));

    operation.invoke(
        target,
        Stream.of(operation.getParameterTypes()).map(MonitoredDiskTest::createValue).toArray());

    assertThat(stalls).singleElement().asString().contains(" of state");
    assertThat(disk.findStall(Duration.ZERO)).isNull();
  }

  private static Object createValue(Class<?> type) {
    return Map.<Class<?>, Object>of(
            long.class, 0L, ByteBuffer.class, ByteBuffer.allocate(0), List.class, List.of())
        .getOrDefault(type, "name");
  }
}
