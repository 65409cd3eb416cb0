# Assumptions, checked against their sources

The code leans on a few standards and on the habits of Linux and its libraries. Each assumption
below was set beside its source, and each mismatch got a failing test before its fix.

| How it was read | Source |
|---|---|
| Whole sections | RFC 6455, 4.2 and 5.4 to 5.6; fsync(2), from Debian 12 |
| In its own source | Netty's `MessageAggregator` and `ByteToMessageDecoder`, from its repository and not at our exact version; Nimbus 10.10's `DefaultResourceRetriever` and `JWSObject.verify`; npm `eventsource` 2 |
| Only as excerpts or quoted passages, so the rest is unchecked | HTML, 9.2; Fetch; RFC 2616 and 9110; RFC 7515, 7517, 7518 and 7519; rename(2); Prometheus's formats; the PostgreSQL wiki |

## What did not hold

| We assumed | The source says | What happened | Now |
|---|---|---|---|
| With `autoRead` off, Netty reads no more | `MessageAggregator.channelReadComplete` asks for another read whenever it is in the middle of a message. It also retains each fragment's buffer | One WebSocket that fragmented its requests and read nothing queued 197 MiB in 8 s | `Fragments` copies them, and the aggregator is gone |
| With `autoRead` off, no more requests arrive | `ByteToMessageDecoder` decodes all of the read under way, and asks for another if it yields nothing | A connection took in a whole read of small requests past its limit | `Valve` stops the decoder and its reads |
| A limit on the headers' bytes bounds their memory | No source; found by reading our own code | 16,000 empty headers took 1,512 KiB of heap a socket, before any token was checked | 128 headers at most |
| An event with no `id:` leaves the client's last id alone | HTML, 9.2.6: each stream's id buffer starts empty. Browsers start it from the last id instead, but not every parser does | Such a client would lose its cursors on a refusal, and then skip events in silence | A refusal repeats `Last-Event-ID` |
| A 400 is enough for another WebSocket version | RFC 6455, 4.2.2: the answer must name the versions that would do | It named none | It has `Sec-WebSocket-Version: 13` |
| A client takes an `id:` only once its event is whole | HTML, 9.2.6 says so, but `eventsource` 2 takes it with its line | With a stream cut inside event 2, that client got 1 and 3 | `id:` follows `data:`. Only a cut just before the blank line can still mislead it |
| Removing a decoder only frees its bytes | `ByteToMessageDecoder.handlerRemoved` passes them on as one last read | One client past the input budget had 38 of 49 shed | `HeldInput` does not measure while it sheds |
| Only the requests that our clients send matter | RFC 9110, 15.5.6: a 405 has `Allow`. RFC 2616, 5.1: a server takes `HEAD`, and a whole URL as the target | There was no `Allow`, a `HEAD` got a 405 with a body, and a whole URL got 404 | All three are served |
| Nimbus's timeout bounds the fetch of a key set | It bounds each read | An answer that trickled stopped every later refresh, and showed as no trouble | 6 s for the whole answer |
| A median over `+Inf` is a number | `promtool test rules` | One replica that had never heard a home silenced `LanternLagging` | The rule counts the replicas that are behind |
| `fetch` sends a string as it is | Node's `Response`, which encodes a body the same way | `publishJson` turned half of a surrogate pair into U+FFFD | It is sent as an escape |

## What held

| Assumption | Source | Where we rely on it |
|---|---|---|
| Only the latest ping needs a pong | RFC 6455, 5.5.3 | A stalled reader holds one ping |
| A ping may come between fragments, and a close's reason fits in 123 bytes | RFC 6455, 5.4 and 5.5 | `Fragments`, and the advice of `Admission.Reason` |
| `*` does not cover `Authorization` in a preflight | Fetch, "CORS non-wildcard request-header name" | `Reply.PREFLIGHT` names it |
| An unknown `crit` voids a token, and an ES256 signature is 64 bytes | RFC 7515, 4.1.11; RFC 7518, 3.4 | Left to Nimbus |
| fdatasync covers a file's new size | fsync(2) | The journal and segments, which grow |
| A line ends only at CR or LF | HTML, 9.2.6 | JSON with no whitespace is always one `data:` line |
| A token is refused at `exp`, not only after it | RFC 7519, 4.1.4 | `Tokens.verify` |
| A key of an unknown kind does not void its set | RFC 7517, 5 | `Verifiers.usable` |
| `+Inf` is a valid sample | Prometheus, exposition formats | `lantern_lag_seconds` for a home never heard. The Prometheus client writes the text |
| A file's fsync does not cover its name | fsync(2) | The folder is synced after a journal, segment, identity or checkpoint is made |
| A rename replaces its target in one step | rename(2) | Checkpoints, which are synced first. Runs are not synced, and are checked as they are read |
| An fsync that follows a failed one proves nothing | PostgreSQL wiki, "Fsync Errors" | The journal starts a new lap, and unsealed segments are written again |

## Real clients, against real replicas

| Client | Tried | Result |
|---|---|---|
| Chromium, undici 6, `eventsource` 2 and 3 | A stream cut in the middle of an event | Each resumes with every event once |
| `jose`, `jsonwebtoken` and hand-made tokens, with a key set behind a redirect | 7 good tokens; 12 bad ones, among them `none`, `crit`, DER, an embedded key and HS256 with a public key | Each is judged rightly |
| Raw sockets | 14 malformed or borderline WebSocket frames; chunked, doubly framed and h2c requests | Malformed frames get 1002 or 1007, and doubly framed requests 400. Close codes above 4999 are echoed |
| curl, and Python with strict X.509 checks | The certificates from `lantern init` | Accepted |
| `promtool` 2.42 | `check metrics` | No complaint |

## Where we differ on purpose

RFC 7519, 4.1.3 refuses any token with an `aud` that the receiver does not claim. With no
`auth.audience` we accept it; [the entry on tokens](tokens.md) says why.

A request with no `Host`, and a handshake whose `Sec-WebSocket-Key` is not 16 bytes, are served,
though RFC 6455, 4.2.1 refuses both. Nothing here depends on either, and a client may rely on that.

A client that closes its sending side is taken to have gone, and gets no answer.
