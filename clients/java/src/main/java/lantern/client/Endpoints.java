package lantern.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The addresses that serve each home. Each ends in {@code /v1/}. */
record Endpoints(List<URI> usual, Map<String, List<URI>> listed) {
  static Endpoints of(String... addresses) {
    return new Endpoints(checked(addresses), Map.of());
  }

  Endpoints withHome(String home, String... addresses) {
    var more = new HashMap<>(listed);
    more.put(home, checked(addresses));
    return new Endpoints(usual, Map.copyOf(more));
  }

  List<URI> serving(String home) {
    return listed.getOrDefault(home, usual);
  }

  static String homeOf(String topic) {
    return topic.substring(0, Math.max(0, topic.indexOf('/')));
  }

  static HttpClient defaultHttp() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(Duration.ofSeconds(3))
        .build();
  }

  private static List<URI> checked(String[] addresses) {
    if (addresses.length == 0) throw new IllegalArgumentException("list at least one replica");
    return Arrays.stream(addresses).map(Endpoints::uriOf).toList();
  }

  private static URI uriOf(String address) {
    var uri = URI.create(address.replaceFirst("/*$", "/v1/"));
    if (!address.matches("https?://[^?#]+") || uri.getHost() == null) {
      throw new IllegalArgumentException(address + " is not an address like https://example.com");
    }
    return uri;
  }
}
