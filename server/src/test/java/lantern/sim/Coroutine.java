package lantern.sim;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * A task that can stop half way and go on later, on the caller's thread. It is the JDK's
 * continuation, which lies under virtual threads; those leave the order of steps to a scheduler.
 */
final class Coroutine {
  private static final MethodHandle CREATE;
  private static final MethodHandle RUN;
  private static final MethodHandle YIELD;

  static {
    try {
      var lookup = MethodHandles.lookup();
      Class<?> type = Class.forName("jdk.internal.vm.Continuation");
      Class<?> scopeType = Class.forName("jdk.internal.vm.ContinuationScope");
      Object scope = scopeType.getConstructor(String.class).newInstance("simulator");
      CREATE =
          lookup
              .findConstructor(type, methodType(void.class, scopeType, Runnable.class))
              .bindTo(scope)
              .asType(methodType(Object.class, Runnable.class));
      RUN =
          lookup
              .findVirtual(type, "run", methodType(void.class))
              .asType(methodType(void.class, Object.class));
      YIELD =
          lookup
              .findStatic(type, "yield", methodType(boolean.class, scopeType))
              .bindTo(scope)
              .asType(methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "the simulator needs --add-exports java.base/jdk.internal.vm=ALL-UNNAMED", e);
    }
  }

  private interface Call {
    void run() throws Throwable;
  }

  private Object continuation;

  Coroutine(Runnable task) {
    call(() -> continuation = (Object) CREATE.invokeExact(task));
  }

  /** Runs the task until it ends or calls {@link #suspend}. */
  void resume() {
    call(
        () -> {
          RUN.invokeExact(continuation);
        });
  }

  static void suspend() {
    call(
        () -> {
          YIELD.invokeExact();
        });
  }

  private static void call(Call call) {
    try {
      call.run();
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
