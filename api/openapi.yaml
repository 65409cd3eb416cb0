openapi: 3.1.0
info:
  title: Lantern
  version: "1"
  description: |
    What every replica and gateway serves on its client address. `docs/api.md` has the rules, and
    `asyncapi.yaml` has the frames of `/v1/ws` and `/v1/events`.
servers:
  - { url: "http://127.0.0.1:8101", description: A replica of `./lantern dev`. }
security:
  - token: []
  - {} # With `auth: none`.
paths:
  /v1/publish:
    post:
      operationId: publish
      summary: Store one event, or up to 1,000 in 4 MiB.
      description: Treat a lost connection, or a proxy's own error, as a 504.
      parameters:
        - name: Lantern-Window
          in: header
          description: When the request may arrive, as `CLOCK:FROM-THROUGH` for each server, with commas between.
          schema: { type: string }
        - name: Lantern-Seal
          in: header
          description: Your seal of the home, or the home's name to get a first one.
          schema: { type: string }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: schemas.yaml#/$defs/Draft
                - { type: array, minItems: 1, maxItems: 1000, items: { $ref: schemas.yaml#/$defs/Draft } }
      responses:
        "200":
          description: Every event is stored. An array gets an array, in the same order.
          headers:
            Lantern-Seal: { description: Replaces the seal that you showed., schema: { type: string } }
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: schemas.yaml#/$defs/Receipt
                  - { type: array, items: { $ref: schemas.yaml#/$defs/Receipt } }
        "424":
          description: Some of an array's events were not acknowledged. Each has its own result, in order.
          content:
            application/json:
              schema:
                type: array
                items:
                  oneOf: [{ $ref: schemas.yaml#/$defs/Receipt }, { $ref: schemas.yaml#/$defs/Error }]
        "429": { $ref: "#/components/responses/TryAgain" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/TryAgain" }
        "504":
          description: The event may be stored, now or later. Retry with the same `key` or `seq`.
          content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Error } } }
  /v1/history:
    get:
      operationId: readHistory
      summary: Read retained events. With no `cursor`, `since` or `last`, get only the latest cursor.
      parameters:
        - $ref: "#/components/parameters/Topic"
        - name: cursor
          in: query
          description: Start after this. It overrides `since` and `last`.
          schema: { $ref: schemas.yaml#/$defs/Cursor }
        - name: since
          in: query
          description: Start at this time, in RFC 3339 or milliseconds since 1970. `0` gives all that is retained.
          schema: { type: string }
        - $ref: "#/components/parameters/Last"
        - name: limit
          in: query
          description: By default 100, or 1,000 with `last`.
          schema: { type: integer, maximum: 1000 }
      responses:
        "200":
          description: A page, of up to about 512 KiB. It may be gzipped if `Accept-Encoding` names `gzip`.
          content: { application/json: { schema: { $ref: schemas.yaml#/$defs/History } } }
        "410":
          description: The cursor would be reset. The error's `oldest` is the oldest that works.
          content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Error } } }
        "429": { $ref: "#/components/responses/TryAgain" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/TryAgain" }
  /v1/value:
    get:
      operationId: readValue
      summary: Read a topic's newest event.
      parameters:
        - $ref: "#/components/parameters/Topic"
      responses:
        "200":
          description: The value, or why there is none, and how far this region is behind its home. It may be gzipped, as a page is.
          content:
            application/json:
              schema:
                oneOf: [{ $ref: schemas.yaml#/$defs/ValueReply }, { $ref: schemas.yaml#/$defs/NoValueReply }]
        "429": { $ref: "#/components/responses/TryAgain" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/TryAgain" }
  /v1/feeds:
    post:
      operationId: switchFeed
      summary: Turn a feed on or off. It needs `publish` and `reset` over the feed, and is safe to repeat.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: schemas.yaml#/$defs/FeedSwitch } } }
      responses:
        "200":
          description: All eight parts are as asked.
          content: { application/json: { schema: { $ref: schemas.yaml#/$defs/FeedSwitched } } }
        "424":
          description: Some parts may not have been switched. Repeat the call.
          content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Error } } }
        "429": { $ref: "#/components/responses/TryAgain" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/TryAgain" }
  /v1/revoke:
    post:
      operationId: revoke
      summary: End a user's or a token's access. It needs the `revoke` grant, and is safe to repeat.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Revocation } } }
      responses:
        "200":
          description: Every home has stored it.
          content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Revoked } } }
        "424":
          description: Some home has not stored it. Repeat the call.
          content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Revoked } } }
        "429": { $ref: "#/components/responses/TryAgain" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/TryAgain" }
  /v1/homes:
    get:
      operationId: listHomes
      summary: List the regions that a topic may start with.
      responses:
        "200":
          description: The homes.
          content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Homes } } }
        "429": { $ref: "#/components/responses/TryAgain" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/TryAgain" }
  /v1/events:
    get:
      operationId: openEventStream
      summary: Subscribe to and watch up to 32 topics, as server-sent events.
      security: [{ token: [] }, { tokenInUrl: [] }, {}]
      parameters:
        - { name: topic, in: query, description: A feed stands for its eight parts., schema: { type: array, items: { $ref: schemas.yaml#/$defs/Topic } } }
        - { name: watch, in: query, schema: { type: array, items: { $ref: schemas.yaml#/$defs/Topic } } }
        - name: cursor
          in: query
          description: A cursor for each `topic` and then each `watch`, joined by commas, as in the stream's `id:`.
          schema: { type: string }
        - { name: owned_after, in: query, description: Asks for that field in `subscribed`., schema: { type: integer, const: 1 } }
        - { name: Last-Event-ID, in: header, description: Overrides `cursor`., schema: { type: string } }
        - { name: seal, in: query, description: "Your seals, joined by commas. It also asks for seals.", schema: { type: string } }
        - { name: every_ms, in: query, schema: { type: integer, enum: [0, 250, 1000, 5000] } }
        - $ref: "#/components/parameters/Last"
        - $ref: "#/components/parameters/Heartbeat"
        - $ref: "#/components/parameters/Clock"
        - $ref: "#/components/parameters/Movable"
      responses:
        "200":
          description: The stream. A refusal is a stream too, with one `error` frame.
          content: { text/event-stream: { schema: { type: string } } }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/TryAgain" }
  /v1/ws:
    get:
      operationId: openSocket
      summary: Open a WebSocket. The token may instead come in its first frame.
      parameters:
        - $ref: "#/components/parameters/Heartbeat"
        - $ref: "#/components/parameters/Clock"
        - $ref: "#/components/parameters/Movable"
        - { name: compress, in: query, description: 0 declines the offer of `permessage-deflate`., schema: { type: integer, enum: [0, 1], default: 1 } }
      responses:
        "101": { description: The socket is open. }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/TryAgain" }
  /v1/client.js:
    get:
      operationId: getClient
      summary: Get the JavaScript client.
      security: []
      responses:
        "200":
          description: An ES module.
          content: { text/javascript: { schema: { type: string } } }
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: It needs `exp` and a `lantern` claim. With a `sub` or `jti`, it also needs `iat`.
    tokenInUrl: { type: apiKey, in: query, name: access_token }
  parameters:
    Topic: { name: topic, in: query, required: true, schema: { $ref: schemas.yaml#/$defs/Topic } }
    Last:
      name: last
      in: query
      description: With no cursor, start up to this many events back.
      schema: { type: integer, minimum: 0, maximum: 1000 }
    Heartbeat:
      name: heartbeat
      in: query
      description: The most seconds between frames. With it, large frames are announced too.
      schema: { type: integer, minimum: 1, maximum: 25 }
    Clock: { name: clock, in: query, description: Pings tell the time., schema: { type: integer, const: 1 } }
    Movable:
      name: movable
      in: query
      description: A replica with more than its share of viewers, or with no majority, may send you to another.
      schema: { type: integer, const: 1 }
  responses:
    Refused:
      description: The request or its token is at fault. Nothing was stored.
      content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Error } } }
    TryAgain:
      description: Nothing was stored. Retry after `Retry-After`, or on another replica.
      headers:
        Retry-After: { description: In seconds., schema: { type: integer } }
      content: { application/json: { schema: { $ref: schemas.yaml#/$defs/Error } } }
