# Only the first line of a list header was read

**Found by** a model checking the port against RFC 9110, 5.3. A sender or a proxy may split a list over several lines. A publish whose window for this server was on the second line of `Lantern-Window` got a 400.

**The whole kind.** Each header that a request is asked for was looked at.

| Header | Before | Now |
|---|---|---|
| `Lantern-Window` | The first line | Every line |
| `Content-Encoding` | `gzip` on a second line went unseen, and `identity, identity` was refused | Every element |
| `Expect`, `Lantern-Refusal` | Only a line that was exactly the value | Every element |
| `Accept`, on the admin port | The first line | Every line |
| `Connection`, `Upgrade`, `Transfer-Encoding` | Netty reads them as lists | The same |
| `Authorization`, `Host`, `Origin`, `Last-Event-ID`, `Content-Type` | They are no lists | The same |

**Tests.** `ArrivalWindowTest.everyLineOfTheHeaderIsRead` and the next, and a case in `AdminTest`.
