# The JSON Schemas that openapi.yaml and asyncapi.yaml share. Later versions may add fields, frame
# types and error codes, so a client must accept those that it does not know.
$defs:
  Topic:
    description: "`<home>/<path>`, in up to 255 bytes of UTF-8, with no control character, `*` or empty segment. A reader may also name a part of a feed, from `FEED/0` to `FEED/7`."
    type: string
    examples: [lisbon/acme/roadmap]
  Cursor:
    description: "`<epoch>-<seq>`: a topic up to and including that event. `0` is before the first event."
    type: string
    pattern: "^(0|[A-Za-z0-9]+-[0-9]+)$"
  Epoch: { description: Names one history of a topic., type: string, pattern: "^[A-Za-z0-9]+$" }
  Seq: { description: An event's number in its topic., type: integer, format: int64, minimum: 0 }
  Data:
    description: Any JSON value, of up to 256 KiB and 500 levels. Only whitespace between tokens is lost. In a part of a feed, it is a `FeedData`.
  Feed: { description: "`<home>/*` or `<home>/<project>/*`, in up to 253 bytes.", type: string, examples: [lisbon/acme/*] }
  FeedData:
    description: An event as a feed shows it. It has `reset`, or else `data`, which is always the last member.
    type: object
    required: [topic, seq, time]
    properties:
      topic: { $ref: "#/$defs/Topic" }
      seq: { $ref: "#/$defs/Seq" }
      time: { description: When its home stored it., type: string, format: date-time }
      reset: { description: The topic was reset., const: true }
      data: { $ref: "#/$defs/Data" }
  Lag: { description: An upper bound in milliseconds. Null if unknown., type: [integer, "null"] }
  Regions: { type: array, items: { type: string } }

  Draft:
    description: An event to publish. It has `data`, or else `reset`.
    type: object
    required: [topic]
    additionalProperties: false
    properties:
      topic: { $ref: "#/$defs/Topic" }
      data: { $ref: "#/$defs/Data" }
      reset: { description: Tells the topic's viewers to reload., type: boolean }
      key:
        description: Up to 128 bytes. A repeat with the same topic and key, within 5 minutes (or `retention`, if shorter), stores nothing.
        type: [string, "null"]
        minLength: 1
        maxLength: 128
      seq: { description: Store it only as this number., type: [integer, "null"], format: int64 }
      writer: { description: Up to 128 bytes. Becomes the topic's owner., type: string, minLength: 1, maxLength: 128 }
      keep: { description: Watchers get it for up to 30 days., type: string, examples: [7d] }
  Receipt:
    description: The event is on the disks of a majority of its home.
    type: object
    required: [topic, seq, cursor, duplicate]
    properties:
      topic: { $ref: "#/$defs/Topic" }
      seq: { $ref: "#/$defs/Seq" }
      cursor: { $ref: "#/$defs/Cursor" }
      duplicate: { description: Its key was already stored., type: boolean }
  Error:
    description: A refusal. As a frame, it has `type` too.
    type: object
    required: [error, message]
    properties:
      type: { const: error }
      error:
        description: Only after `outcome_unknown` may a published event be stored.
        enum: [bad_request, bad_topic, bad_cursor, unknown_home, too_many_topics, unauthorized,
          forbidden, wrong_region, not_found, no_feed, method_not_allowed, wrong_seq,
          already_subscribed, expired, unknown_cursor, requested, too_large, overloaded,
          home_unreachable, not_ready, outcome_unknown]
      message: { description: For people., type: string }
      topic: { description: The topic whose request was refused., type: string }
      feed: { description: "With the status 424: the feed that was not wholly switched.", $ref: "#/$defs/Feed" }
      request: { description: The refused request was a join., const: join }
      head: { description: "With `wrong_seq` or an owner's `forbidden`: the last number.", type: integer, format: int64 }
      regions: { description: "With `wrong_region`: those that serve the home.", $ref: "#/$defs/Regions" }
      limit: { description: "With `overloaded`: the token's own limit was passed.", const: token }
      oldest: { description: "With the status 410: the oldest cursor that works.", $ref: "#/$defs/Cursor" }
      clock: { description: "If a `Lantern-Window` was refused: the name of this server's clock.", type: string }
      clock_ms: { description: That clock's time., type: integer, format: int64 }
  History:
    type: object
    required: [events, cursor, head, lag_ms]
    properties:
      events:
        type: array
        items:
          type: object
          required: [seq, data]
          properties:
            seq: { $ref: "#/$defs/Seq" }
            time: { description: When its home stored it. Events from 0.5.0 have none., type: string, format: date-time }
            data: { $ref: "#/$defs/Data" }
      cursor: { description: Gives the next page., $ref: "#/$defs/Cursor" }
      head: { description: The last page ends here., $ref: "#/$defs/Seq" }
      lag_ms: { $ref: "#/$defs/Lag" }
      truncated: { description: "With `since` or `last`: the event before the first is gone.", type: boolean }
  Homes:
    type: object
    required: [homes]
    properties:
      homes: { $ref: "#/$defs/Regions" }
      residency:
        description: For each home that only some regions serve, those regions.
        type: object
        additionalProperties: { $ref: "#/$defs/Regions" }
  FeedSwitch:
    type: object
    required: [feed, "on"]
    additionalProperties: false
    properties:
      feed: { $ref: "#/$defs/Feed" }
      "on": { type: boolean }
  FeedSwitched:
    type: object
    required: [feed]
    properties:
      feed: { $ref: "#/$defs/Feed" }
      cursor: { description: "If it is on: its eight parts' cursors, joined by commas. Every later event follows it.", type: string }
  Revocation:
    description: It has `sub` or `jti`.
    type: object
    additionalProperties: false
    properties:
      sub: { description: Voids this user's tokens., type: [string, integer] }
      before: { description: "With `sub`: only tokens whose `iat` is under this.", type: integer, format: int64 }
      jti: { description: Voids one token., type: [string, integer] }
  Revoked:
    type: object
    required: [homes]
    properties:
      homes:
        description: For each home, `stored` or an error code. `*` stands for homes that this process has yet to list.
        type: object
        additionalProperties: { type: string }
      before: { description: "With 424, for a `sub`: the time to give when repeating the call.", type: integer, format: int64 }

  # Frames that a client sends.
  AuthFrame:
    description: Must come first, within 10 s, unless the upgrade had a token or auth is off. Send another to renew.
    type: object
    required: [type, token]
    properties:
      type: { const: auth }
      token: { type: string }
  SubscribeFrame:
    description: Replays all after the cursor, and then stays live. With no cursor, it starts `last` events back.
    type: object
    required: [type, topic]
    properties:
      type: { const: subscribe }
      topic: { $ref: "#/$defs/Topic" }
      cursor: { $ref: "#/$defs/Cursor" }
      last: { type: integer, minimum: 0, maximum: 1000 }
      resumes: { description: The cursor is judged as of when this connection opened., type: boolean }
      owned_after: { description: Asks for that field in `subscribed`., type: boolean }
  WatchFrame:
    description: Asks for the newest event, and then newer ones. The cursor names a value that you have.
    type: object
    required: [type, topic]
    properties:
      type: { const: watch }
      topic: { $ref: "#/$defs/Topic" }
      cursor: { $ref: "#/$defs/Cursor" }
      every_ms: { enum: [0, 250, 1000, 5000] }
      delta: { type: boolean, description: Lets a value come as changes to the last. }
  UnsubscribeFrame:
    description: Ends a subscription or a watch. It is always answered.
    type: object
    required: [type, topic]
    properties:
      type: { const: unsubscribe }
      topic: { $ref: "#/$defs/Topic" }
  HeartbeatFrame:
    description: Sets the longest time between frames. With `seal`, it also asks for seals.
    type: object
    required: [type, seconds]
    properties:
      type: { const: heartbeat }
      seconds: { type: integer, minimum: 1, maximum: 25 }
      seal: { description: "Your seals, joined by commas.", type: string }
  JoinFrame:
    description: Enters a topic's roster, or replaces your state there.
    type: object
    required: [type, topic, id]
    properties:
      type: { const: join }
      topic: { $ref: "#/$defs/Topic" }
      id: { description: "Names this tab, across reconnects. Up to 64 bytes as JSON text.", type: string, minLength: 1, maxLength: 64 }
      state: { description: JSON of up to 256 bytes. }
  LeaveFrame:
    description: Leaves a roster. It gets no answer.
    type: object
    required: [type, topic]
    properties:
      type: { const: leave }
      topic: { $ref: "#/$defs/Topic" }
      id: { description: "This tab, in case it joined only on an earlier connection. Up to 64 bytes as JSON text.", type: string, minLength: 1, maxLength: 64 }

  # Frames that a server sends.
  AuthedFrame:
    description: The token was accepted.
    type: object
    required: [type]
    properties:
      type: { const: authed }
      expires_in_ms: { type: integer, format: int64 }
  SubscribedFrame:
    description: The next event is `seq` + 1. The replay ends at `head`.
    type: object
    required: [type, topic, epoch, seq, head]
    properties:
      type: { const: subscribed }
      topic: { $ref: "#/$defs/Topic" }
      epoch: { $ref: "#/$defs/Epoch" }
      seq: { $ref: "#/$defs/Seq" }
      head: { $ref: "#/$defs/Seq" }
      quiet_since: { description: "An earlier epoch, after which the topic has had no event.", type: string }
      owned_after: { description: "If asked for: the topic's owner wrote each later event. Null if no owner is known.", type: [integer, "null"] }
  EventFrame:
    description: One event. Its cursor has the epoch of the last `subscribed` or `reset`.
    type: object
    required: [type, topic, seq, data]
    properties:
      type: { const: event }
      topic: { $ref: "#/$defs/Topic" }
      seq: { $ref: "#/$defs/Seq" }
      data: { $ref: "#/$defs/Data" }
  ResetFrame:
    description: Events were missed for good, so reload. The next event is `seq` + 1.
    type: object
    required: [type, topic, epoch, seq, reason]
    properties:
      type: { const: reset }
      topic: { $ref: "#/$defs/Topic" }
      epoch: { $ref: "#/$defs/Epoch" }
      seq: { $ref: "#/$defs/Seq" }
      reason: { enum: [expired, unknown_cursor, requested] }
      wait_ms: { description: "Wait this long before you reload.", type: integer }
      quiet_since: { description: "An earlier epoch, after which the topic has had no event.", type: string }
  WatchingFrame:
    description: The answer to a watch. You are up to date once you have `head`.
    type: object
    required: [type, topic, epoch, head]
    properties:
      type: { const: watching }
      topic: { $ref: "#/$defs/Topic" }
      epoch: { $ref: "#/$defs/Epoch" }
      head: { $ref: "#/$defs/Seq" }
  ValueFrame:
    description: The newest event, which replaces the last.
    type: object
    required: [type, topic, epoch, seq, data]
    properties:
      type: { const: value }
      topic: { $ref: "#/$defs/Topic" }
      epoch: { $ref: "#/$defs/Epoch" }
      seq: { $ref: "#/$defs/Seq" }
      data: { $ref: "#/$defs/Data" }
  DeltaFrame:
    description: The newest event, as changes to the last value that this watch was sent. Only if it asked.
    type: object
    required: [type, topic, epoch, seq, base, delta]
    properties:
      type: { const: value }
      topic: { $ref: "#/$defs/Topic" }
      epoch: { $ref: "#/$defs/Epoch" }
      seq: { $ref: "#/$defs/Seq" }
      base: { $ref: "#/$defs/Seq" }
      delta: { type: string, description: "In Fossil's delta format, from the bytes of that value's `data` to this one's." }
  NoValueFrame:
    description: There is no current value.
    type: object
    required: [type, topic, epoch, seq, reason]
    properties:
      type: { const: no_value }
      topic: { $ref: "#/$defs/Topic" }
      epoch: { $ref: "#/$defs/Epoch" }
      seq: { $ref: "#/$defs/Seq" }
      reason: { enum: [unused, expired, requested] }
  ValueReply:
    description: A `value` frame, with the `state` and `lag_ms` of a `status` frame.
    type: object
    required: [type, topic, epoch, seq, data, state, lag_ms]
    properties:
      type: { const: value }
      topic: { $ref: "#/$defs/Topic" }
      epoch: { $ref: "#/$defs/Epoch" }
      seq: { $ref: "#/$defs/Seq" }
      data: { $ref: "#/$defs/Data" }
      state: { enum: [live, lagging, cut_off] }
      lag_ms: { $ref: "#/$defs/Lag" }
  NoValueReply:
    description: A `no_value` frame, with the `state` and `lag_ms` of a `status` frame.
    type: object
    required: [type, topic, epoch, seq, reason, state, lag_ms]
    properties:
      type: { const: no_value }
      topic: { $ref: "#/$defs/Topic" }
      epoch: { $ref: "#/$defs/Epoch" }
      seq: { $ref: "#/$defs/Seq" }
      reason: { enum: [unused, expired, requested] }
      state: { enum: [live, lagging, cut_off] }
      lag_ms: { $ref: "#/$defs/Lag" }
  UnsubscribedFrame:
    description: No event or value of the topic follows.
    type: object
    required: [type, topic]
    properties:
      type: { const: unsubscribed }
      topic: { $ref: "#/$defs/Topic" }
  StatusFrame:
    description: How far this connection is behind a home.
    type: object
    required: [type, home, state, lag_ms]
    properties:
      type: { const: status }
      home: { type: string }
      state: { enum: [live, lagging, cut_off] }
      lag_ms: { $ref: "#/$defs/Lag" }
  PingFrame:
    description: Needs no answer.
    type: object
    required: [type]
    properties:
      type: { const: ping }
      next_bytes: { description: "The size of a large frame that follows, or 32000 from a replica that is late.", type: integer }
      at_ms: { description: "With `clock=1`: the connection's age.", type: integer, format: int64 }
  SealFrame:
    description: Replaces your seal of a home.
    type: object
    required: [type, home, seal]
    properties:
      type: { const: seal }
      home: { type: string }
      seal: { type: string }
  PresenceFrame:
    description: A whole roster. Over 50 members, it has only the count.
    type: object
    required: [type, topic, count]
    properties:
      type: { const: presence }
      topic: { $ref: "#/$defs/Topic" }
      count: { type: integer }
      members:
        type: array
        items:
          type: object
          required: [user, id, info, state]
          properties: { user: { type: string }, id: { type: string }, info: {}, state: {} }
