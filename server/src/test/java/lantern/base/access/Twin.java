package lantern.base.access;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.Callable;

/** A copy of this process's memory, as a snapshot of its machine would hold. Linux only. */
final class Twin {
  /** It has only the calling thread, so it hangs if it needs another, such as the collector's. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private Twin() {}

  /** Does the work in the copy, which leaves this process as it was. */
  static void run(Callable<?> work) throws Exception {
    int pid = fork();
    if (pid < 0) throw new IllegalStateException("cannot fork");
    if (pid == 0) {
      try {
        work.call();
      } finally {
        Thread.sleep(Duration.ofDays(1));
      }
    }
    Thread.sleep(PATIENCE);
    ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
  }

  @SuppressWarnings("restricted")
  private static int fork() {
    var linker = Linker.nativeLinker();
    MethodHandle fork =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("fork"), FunctionDescriptor.of(JAVA_INT));
    try {
      return (int) fork.invokeExact();
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
