package lantern.edge.port.wire;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.unix.FileDescriptor;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Calls Linux's {@code send} and {@code recv} on a channel's own socket, with no buffer, queue or
 * promise.
 */
final class DirectSocket implements ClientWire.Shortcut {
  private static final int MSG_PEEK = 0x2;
  private static final int MSG_EOR = 0x80;
  private static final int MSG_NOSIGNAL = 0x4000;

  /**
   * The kernel checks its limit on unsent bytes only when it starts a packet, and would let a
   * packet grow to 64 KiB first. Ending a record makes it start one.
   */
  private static final int RECORD_BYTES = 12 * 1024;

  private static final MethodHandle SEND = function("send");
  private static final MethodHandle RECV = function("recv");

  private final FileDescriptor descriptor;
  private int recordBytes;

  DirectSocket(FileDescriptor descriptor) {
    this.descriptor = descriptor;
  }

  /**
   * Sends what the socket takes now. Whether the rest met a full socket or a broken one is for
   * Netty to find out, when it is handed those bytes.
   */
  @Override
  public void send(ByteBuffer direct) {
    // Once it is closed, its number may be another client's.
    if (!descriptor.isOpen()) return;
    int length = direct.remaining();
    boolean endsRecord = recordBytes + length >= RECORD_BYTES;
    int flags = MSG_NOSIGNAL | (endsRecord ? MSG_EOR : 0);
    long address = MemorySegment.ofBuffer(direct).address();
    int sent = (int) Math.max(0, send(descriptor.intValue(), address, length, flags));
    direct.position(direct.position() + sent);
    recordBytes = endsRecord && sent == length ? 0 : Math.min(RECORD_BYTES, recordBytes + length);
  }

  /** Returns how many bytes it put at the buffer's position, which is 0 after any failure too. */
  int receive(ByteBuffer direct, boolean leaveUnread) {
    long address = MemorySegment.ofBuffer(direct).address();
    long length = direct.remaining();
    try {
      int flags = leaveUnread ? MSG_PEEK : 0;
      return (int)
          Math.max(0, (long) RECV.invokeExact(descriptor.intValue(), address, length, flags));
    } catch (Throwable e) {
      throw new AssertionError("a C function throws nothing", e);
    }
  }

  private static MethodHandle function(String name) {
    return Linker.nativeLinker()
        .downcallHandle(
            Linker.nativeLinker().defaultLookup().findOrThrow(name),
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }

  private static long send(int descriptor, long address, long length, int flags) {
    try {
      return (long) SEND.invokeExact(descriptor, address, length, flags);
    } catch (Throwable e) {
      throw new AssertionError("a C function throws nothing", e);
    }
  }
}
