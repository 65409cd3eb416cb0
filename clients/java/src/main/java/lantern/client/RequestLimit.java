package lantern.client;

import java.io.IOException;
import java.util.Base64;

/** The most that one request may hold. */
record RequestLimit(int events, int bytes) {
  static final RequestLimit NONE = new RequestLimit(Integer.MAX_VALUE, Integer.MAX_VALUE);

  /** A replica never takes more than a second's worth of a token's limits at once. */
  static RequestLimit ofToken(String jwt) {
    var parts = jwt.split("\\.");
    if (parts.length < 2) return NONE;
    var limit = NONE;
    try (var claims = Wire.JSON.createParser(Base64.getUrlDecoder().decode(parts[1]))) {
      for (var token = claims.nextToken(); token != null; token = claims.nextToken()) {
        if (!token.isNumeric()) continue;
        var path = claims.getParsingContext().pathAsPointer().toString();
        int most = (int) Math.max(1, claims.getDoubleValue());
        if (path.equals("/lantern/limits/events_per_s")) limit = limit.within(most, limit.bytes);
        if (path.equals("/lantern/limits/bytes_per_s")) limit = limit.within(limit.events, most);
      }
      return limit;
    } catch (IOException | IllegalArgumentException e) {
      return NONE; // The replica says what is wrong with the token.
    }
  }

  RequestLimit within(int mostEvents, int mostBytes) {
    return new RequestLimit(Math.min(events, mostEvents), Math.min(bytes, mostBytes));
  }
}
