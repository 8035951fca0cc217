package io.nereid.testkit.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Loads a private copy of the project's classes, with some of them patched. */
final class PatchingClassLoader extends ClassLoader {
  private final Map<String, byte[]> patchedClasses = new HashMap<>();

  PatchingClassLoader(List<CodePatch> patches) {
    super(PatchingClassLoader.class.getClassLoader());
    for (CodePatch patch : patches) {
      patchedClasses.put(patch.className(), patch.applyTo(readClass(patch.className())));
    }
  }

  /** The signature provider stays shared, since a JVM loads a native library only once. */
  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.nereid.") || name.startsWith("io.nereid.crypto.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] bytes = readClass(name);
      return defineClass(name, bytes, 0, bytes.length);
    }
  }

  private byte[] readClass(String name) {
    byte[] patched = patchedClasses.get(name);
    if (patched != null) {
      return patched;
    }
    try (InputStream in = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      return Objects.requireNonNull(in, "the class " + name + " does not exist").readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
