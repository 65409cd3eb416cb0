# Behind the shipped proxies, viewers stayed on the publishers' thread

**Found by** a model that was testing what the code assumes of proxies.

**How it showed.** A replica that returned stayed empty: 151, 149 and 0 viewers after 90 s.

**Cause.** The port took a connection's first request to say what it was for. Proxies pass viewers over idle connections that publishes opened, and only the subscribers' threads send viewers away.

**Fix.** Such a connection moves to a subscribers' thread before it is upgraded, by the `Dispatcher` that brought it. One whose thread still owes it output stays, but a proxy reuses only idle connections.

**Test.** `ReusedConnectionTest`, with and without TLS.

**Set aside.** Separate pools in the proxy files. That would double their lists of servers, and mend no other proxy.

**Cost.** Each such viewer changes threads once as it connects. That was not timed.
