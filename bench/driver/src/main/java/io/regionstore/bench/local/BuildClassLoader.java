package io.regionstore.bench.local;

import io.regionstore.bench.RegionStoreDriver;
import io.regionstore.workload.Benchmark;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Links this build's driver against the client in another build's jar. The workload classes are
 * shared with the caller. So the driver may use only the client API that both builds have.
 */
final class BuildClassLoader extends URLClassLoader {
  private static final ClassLoader OWN_LOADER = BuildClassLoader.class.getClassLoader();

  BuildClassLoader(Path jar) throws IOException {
    super(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(Benchmark.class.getPackageName() + ".")
        || name.equals(BuildDriver.class.getName())) {
      return OWN_LOADER.loadClass(name);
    }
    if (!name.startsWith(RegionStoreDriver.class.getPackageName() + ".")) {
      return super.findClass(name);
    }
    try (InputStream classFile =
        OWN_LOADER.getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = Objects.requireNonNull(classFile, name).readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }
}
