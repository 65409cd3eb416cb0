asyncapi: 3.0.0
info:
  title: Lantern
  version: "1"
  description: |
    Subscribing, watching and presence. Operations are described from the server's side.
    `docs/api.md` has the rules, and `openapi.yaml` has the HTTP calls.
defaultContentType: application/json
servers:
  socket: { host: "127.0.0.1:8101", protocol: ws, description: A replica of `./lantern dev`. }
  http: { host: "127.0.0.1:8101", protocol: http, description: The same replica. }
channels:
  socket:
    address: /v1/ws
    description: |
      Each text frame is one JSON object. The close codes are 1012 (stopping), 1013 (full, not ready,
      or too far behind), 4401 (token missing, bad or expired), 1009 (frame too large), 1003 (binary
      frame), 1007 (bad UTF-8 or deflate) and 1008 (bad URL). `openapi.yaml` has the URL's parameters.
      An offer of `permessage-deflate` is accepted, with no context takeover, unless the URL has `compress=0`.
    servers: [{ $ref: "#/servers/socket" }]
    messages:
      auth: { $ref: "#/components/messages/auth" }
      subscribe: { $ref: "#/components/messages/subscribe" }
      watch: { $ref: "#/components/messages/watch" }
      unsubscribe: { $ref: "#/components/messages/unsubscribe" }
      heartbeat: { $ref: "#/components/messages/heartbeat" }
      join: { $ref: "#/components/messages/join" }
      leave: { $ref: "#/components/messages/leave" }
      authed: { $ref: "#/components/messages/authed" }
      subscribed: { $ref: "#/components/messages/subscribed" }
      event: { $ref: "#/components/messages/event" }
      reset: { $ref: "#/components/messages/reset" }
      watching: { $ref: "#/components/messages/watching" }
      value: { $ref: "#/components/messages/value" }
      no_value: { $ref: "#/components/messages/no_value" }
      unsubscribed: { $ref: "#/components/messages/unsubscribed" }
      status: { $ref: "#/components/messages/status" }
      ping: { $ref: "#/components/messages/ping" }
      seal: { $ref: "#/components/messages/seal" }
      presence: { $ref: "#/components/messages/presence" }
      error: { $ref: "#/components/messages/error" }
  stream:
    address: /v1/events
    description: Server-sent events, each with one frame as its `data:`. `openapi.yaml` has the URL's parameters.
    servers: [{ $ref: "#/servers/http" }]
    messages:
      subscribed: { $ref: "#/components/messages/subscribed" }
      event: { $ref: "#/components/messages/event" }
      reset: { $ref: "#/components/messages/reset" }
      watching: { $ref: "#/components/messages/watching" }
      value: { $ref: "#/components/messages/value" }
      no_value: { $ref: "#/components/messages/no_value" }
      status: { $ref: "#/components/messages/status" }
      ping: { $ref: "#/components/messages/ping" }
      seal: { $ref: "#/components/messages/seal" }
      error: { $ref: "#/components/messages/error" }
operations:
  takeRequests:
    action: receive
    summary: A topic's requests are answered once each, in order.
    channel: { $ref: "#/channels/socket" }
    messages:
      - $ref: "#/channels/socket/messages/auth"
      - $ref: "#/channels/socket/messages/subscribe"
      - $ref: "#/channels/socket/messages/watch"
      - $ref: "#/channels/socket/messages/unsubscribe"
      - $ref: "#/channels/socket/messages/heartbeat"
      - $ref: "#/channels/socket/messages/join"
      - $ref: "#/channels/socket/messages/leave"
  sendOnSocket:
    action: send
    summary: A topic's events come once each and in order, or else a reset comes.
    channel: { $ref: "#/channels/socket" }
    messages:
      - $ref: "#/channels/socket/messages/authed"
      - $ref: "#/channels/socket/messages/subscribed"
      - $ref: "#/channels/socket/messages/event"
      - $ref: "#/channels/socket/messages/reset"
      - $ref: "#/channels/socket/messages/watching"
      - $ref: "#/channels/socket/messages/value"
      - $ref: "#/channels/socket/messages/no_value"
      - $ref: "#/channels/socket/messages/unsubscribed"
      - $ref: "#/channels/socket/messages/status"
      - $ref: "#/channels/socket/messages/ping"
      - $ref: "#/channels/socket/messages/seal"
      - $ref: "#/channels/socket/messages/presence"
      - $ref: "#/channels/socket/messages/error"
  sendOnStream:
    action: send
    summary: The same, for the topics in the URL.
    channel: { $ref: "#/channels/stream" }
    messages:
      - $ref: "#/channels/stream/messages/subscribed"
      - $ref: "#/channels/stream/messages/event"
      - $ref: "#/channels/stream/messages/reset"
      - $ref: "#/channels/stream/messages/watching"
      - $ref: "#/channels/stream/messages/value"
      - $ref: "#/channels/stream/messages/no_value"
      - $ref: "#/channels/stream/messages/status"
      - $ref: "#/channels/stream/messages/ping"
      - $ref: "#/channels/stream/messages/seal"
      - $ref: "#/channels/stream/messages/error"
components:
  messages:
    auth: { payload: { $ref: "schemas.yaml#/$defs/AuthFrame" } }
    subscribe: { payload: { $ref: "schemas.yaml#/$defs/SubscribeFrame" } }
    watch: { payload: { $ref: "schemas.yaml#/$defs/WatchFrame" } }
    unsubscribe: { payload: { $ref: "schemas.yaml#/$defs/UnsubscribeFrame" } }
    heartbeat: { payload: { $ref: "schemas.yaml#/$defs/HeartbeatFrame" } }
    join: { payload: { $ref: "schemas.yaml#/$defs/JoinFrame" } }
    leave: { payload: { $ref: "schemas.yaml#/$defs/LeaveFrame" } }
    authed: { payload: { $ref: "schemas.yaml#/$defs/AuthedFrame" } }
    subscribed: { payload: { $ref: "schemas.yaml#/$defs/SubscribedFrame" } }
    event: { payload: { $ref: "schemas.yaml#/$defs/EventFrame" } }
    reset: { payload: { $ref: "schemas.yaml#/$defs/ResetFrame" } }
    watching: { payload: { $ref: "schemas.yaml#/$defs/WatchingFrame" } }
    value:
      payload: { oneOf: [{ $ref: "schemas.yaml#/$defs/ValueFrame" }, { $ref: "schemas.yaml#/$defs/DeltaFrame" }] }
    no_value: { payload: { $ref: "schemas.yaml#/$defs/NoValueFrame" } }
    unsubscribed: { payload: { $ref: "schemas.yaml#/$defs/UnsubscribedFrame" } }
    status: { payload: { $ref: "schemas.yaml#/$defs/StatusFrame" } }
    ping: { payload: { $ref: "schemas.yaml#/$defs/PingFrame" } }
    seal: { payload: { $ref: "schemas.yaml#/$defs/SealFrame" } }
    presence: { payload: { $ref: "schemas.yaml#/$defs/PresenceFrame" } }
    error: { payload: { $ref: "schemas.yaml#/$defs/Error" } }
