# The cursor `0-0` on an empty topic stopped every topic of a JavaScript client

**Found by** a model testing the clients. The client dropped its connection again and again, and another topic on it got 0 of 20 events. 0.4.0 answered with a reset.

**Cause.** Our own fix, which spares an event stream a needless reset for its placeholder `0-0`, applied to WebSockets too. The client distrusts a `subscribed` in another epoch than its cursor's.

**Fix.** Only an event stream reads `0-0` as the placeholder. Mending the client would have left the released one broken.

**Cost.** None.

**Test.** `WebSocketTest#anEventStreamsPlaceholderIsResetEvenOnAnEmptyTopic`.
