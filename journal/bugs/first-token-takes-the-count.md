# A WebSocket's topics counted against its first token's user

**Found by** a model that tested the guards of both ports. Ten sockets each showed a guest's token and then a user's with `"topics": 2`, and held 20.

**Cause.** The limit came from the latest token, and the count from the socket's share of the port, which its first token decides.

**Fix.** `TopicCount` counts topics against the latest token's user. Taking one is now a single step, so two threads cannot both take the last.

**Test.** `TokenInForceTest`, its first two.

**Wrong guesses.** Simply moving the count would let two tokens hold any number, by passing sockets from one to the other. So a topic also counts against whoever took it. Closing a socket whose move passes the limit would end subscriptions when a token with no `sub` is renewed with a lower one.

**Cost.** One more count for each subscription. Shares of sockets and heap, and the list of connections, still go by the first token.
