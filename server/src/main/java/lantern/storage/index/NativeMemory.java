package lantern.storage.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * The C allocator. An arena will not do for tables that grow in thousands of small steps: closing a
 * shared one stops every thread, and an automatic one frees only when the heap is collected.
 */
final class NativeMemory {
  static final long NULL = 0;

  private static final MethodHandle MALLOC =
      link("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private NativeMemory() {}

  /**
   * Returns the address. It writes the zeros, which calloc would not. A new page that is first read
   * faults twice, and the second fault interrupts every core that runs the process.
   */
  static long zeroed(long bytes) {
    long address;
    try {
      address = (long) MALLOC.invokeExact(Math.max(1, bytes));
    } catch (Throwable e) {
      throw new AssertionError("malloc throws nothing", e);
    }
    if (address == NULL) throw new OutOfMemoryError("no native memory for the index");
    ALL.asSlice(address, bytes).fill((byte) 0);
    return address;
  }

  /** Does nothing to {@link #NULL}. */
  static void free(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new AssertionError("free throws nothing", e);
    }
  }

  static long load(long address) {
    return ALL.get(JAVA_LONG_UNALIGNED, address);
  }

  static void store(long address, long value) {
    ALL.set(JAVA_LONG_UNALIGNED, address, value);
  }

  /** Good until that memory is freed. */
  static ByteBuffer view(long address, int bytes) {
    return ALL.asSlice(address, bytes).asByteBuffer();
  }

  private static MethodHandle link(String name, FunctionDescriptor signature) {
    var linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
