package io.nereid.cluster.node;

import io.nereid.crypto.Ed25519Signer;
import io.nereid.protocol.codec.Json;
import java.util.List;

/** Shortens a process's start by initializing independent libraries in parallel. */
public final class Preloader {
  private record Sample(String text, long number, List<Integer> elements) {}

  private Preloader() {}

  /**
   * Returns at once. Other code enters each library through the class that is initialized here, so
   * it waits for that class and cannot deadlock with the initialization.
   */
  public static void loadLibraries() {
    startThread(() -> new Ed25519Signer(new byte[32]));
    startThread(() -> Json.encode(new Sample("", 0, List.of())));
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().daemon().name("preloader").start(task);
  }
}
