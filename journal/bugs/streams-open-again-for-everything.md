# On event streams, any change opened every stream again

**Found by** models that were testing the client behind proxies that block WebSockets.

| Name | How it showed |
|---|---|
| `streams-reset-a-young-cursor` | A replay was cut off as soon as it was accepted, or when another topic was asked for. Its cursor had expired by the second request |
| `refused-topic-starves-streams` | Each retry of a `not_ready` topic threw away a healthy topic's half-received event, which so never arrived |
| `streams-lock-themselves-out-of-a-limit` | HAProxy hides a close for seconds, so old streams counted against the token's `topics`. Each refusal opened them all again |
| `stream-watch-misses-new-token` | The old token's `forbidden` came after the new token's `authed`, which is the signal to retry |

**Cause.** `StreamSocket` met every request, refusal and round trip by closing all its streams.

**Fix.** Each stream is a `Carrier` with a state of its own. A request marks only the streams that it concerns, and none is replaced during a replay or a large event. A trial stream simply goes on. A refusal under an outdated token is ignored. One for the limit, of topics that were being served, is retried each second for 10 s. Each stream's pings are dated from its own request, so the lease no longer opens streams again while they keep up.

**Not chosen.** `option abortonclose` would mend only the shipped HAProxy file.

**Tests.** `transports.test.ts` runs each case over both transports, with a random one that keeps changing topics, tokens and refusals. The testers' five scripts pass.

**Cost.** A page may hold two more connections while streams are busy. A new token reaches a busy stream only after its replay. A stream's clock is believed until the allowance for drift reaches 2 s, after about half an hour, and not for a minute. Behind a proxy that hides closes, a page near its limit still pauses for those seconds at each new token.
