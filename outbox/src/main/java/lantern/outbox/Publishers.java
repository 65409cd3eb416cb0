package lantern.outbox;

import lantern.client.Publisher;

/** Each kind of traffic has its own, so that none waits behind another, or shares its refusal. */
record Publishers(Publisher rows, Publisher doubtfulRows, Publisher heartbeats, Publisher claims) {
  static Publishers of(Publisher.Builder builder) {
    return new Publishers(builder.build(), builder.build(), builder.build(), builder.build());
  }
}
