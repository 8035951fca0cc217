package io.nereid.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
}
