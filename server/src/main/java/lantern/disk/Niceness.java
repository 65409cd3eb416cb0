package lantern.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Java's own thread priorities do nothing on Linux. */
final class Niceness {
  /** About a seventh of an ordinary thread's share, so that it is never starved. */
  private static final int STEPS = 9;

  private Niceness() {}

  /** Lets the other threads go before the calling one. Only Linux keeps this to one thread. */
  static void giveWay() {
    if (!"Linux".equals(System.getProperty("os.name"))) return;
    var linker = Linker.nativeLinker();
    var nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    try {
      nice.invoke(STEPS);
    } catch (Throwable e) {
      throw new AssertionError("a C function throws nothing", e);
    }
  }
}
