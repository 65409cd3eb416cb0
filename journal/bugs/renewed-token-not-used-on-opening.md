# A subscription after `renewToken` went out under the old token

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** A page renewed its token to gain a board, and subscribed. If a socket was being opened just then, the subscription ended with `forbidden`.

**Cause.** A new token waited for the answer to the first, but subscriptions did not.

**Fix.** The connection keeps one token, the newest. A socket sends it as it opens, and any later one at once. It costs nothing.

**Test.** "a renewed token goes before later subscriptions" in `connection.test.ts`.
