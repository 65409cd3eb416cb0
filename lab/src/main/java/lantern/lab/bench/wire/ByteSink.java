package lantern.lab.bench.wire;

import java.io.IOException;

/** Takes part of an array, which the caller reuses as soon as the call returns. */
@FunctionalInterface
public interface ByteSink {
  void accept(byte[] bytes, int from, int to) throws IOException;
}
