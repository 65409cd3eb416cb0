package lantern.node.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import lantern.base.config.Config;
import lantern.edge.port.rehearsal.Rehearsal;

/** Keeps the compiler out of a new process's first storm. See journal/cold-code.md. */
final class WarmUp {
  /**
   * A tenth of another thread's share. A pause waits for a compiler that is inside the VM, so it
   * must never be starved outright.
   */
  private static final int COMPILER_NICENESS = 10;

  private static final int PRIO_PROCESS = 0;

  private WarmUp() {}

  /**
   * Returns whether the process may say that it is ready. Warming up shortens its first storm, but
   * costs seconds at each start, so small clusters and machines do without. Turn it on with {@code
   * -Dlantern.warmUp=true} where a process has thousands of viewers.
   */
  static BooleanSupplier start(Config config) {
    boolean isLarge = Heap.bytesToTouch(config.replicas().size(), Runtime.getRuntime().maxMemory()) > 0;
    if (!Boolean.parseBoolean(System.getProperty("lantern.warmUp", String.valueOf(isLarge))))
      return () -> true;
    lowerCompiler();
    return Rehearsal.start(config.clientTls().isPresent());
  }

  private static void lowerCompiler() {
    var linker = Linker.nativeLinker();
    try (var threads = Files.list(Path.of("/proc/self/task"))) {
      var setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      for (Path thread : threads.toList()) {
        if (!Files.readString(thread.resolve("comm")).startsWith("C2 ")) continue;
        int id = Integer.parseInt(thread.getFileName().toString());
        setPriority.invoke(PRIO_PROCESS, id, COMPILER_NICENESS);
      }
    } catch (Throwable notLinux) {
      System.getLogger(WarmUp.class.getName())
          .log(System.Logger.Level.DEBUG, "the compiler keeps its priority: " + notLinux);
    }
  }
}
