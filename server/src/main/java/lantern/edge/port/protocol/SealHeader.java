package lantern.edge.port.protocol;

import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.List;
import lantern.base.seal.Seal;
import lantern.base.seal.SealDesk;
import org.jspecify.annotations.Nullable;

/** {@code Lantern-Seal}, by which a publisher shows its seals and is given newer ones. */
public final class SealHeader {
  private static final AsciiString NAME = AsciiString.cached("lantern-seal");

  private SealHeader() {}

  /** The seals that the request's reply is to give. A publish never waits for one. */
  public static List<Seal> exchange(HttpRequest request, SealDesk desk, @Nullable String user) {
    var items = RequestHeads.listOf(request, NAME);
    if (items.isEmpty()) return List.of();
    return desk.read(String.join(",", items)).stream()
        .flatMap(shown -> desk.exchange(shown, user).stream())
        .toList();
  }

  static String giving(List<Seal> seals) {
    return seals.stream().map(Seal::text).collect(joining(",", NAME + ": ", "\r\n"));
  }
}
