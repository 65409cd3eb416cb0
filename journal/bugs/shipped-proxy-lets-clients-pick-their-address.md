# Behind the shipped proxy files, a client could choose the address on its record

**Found by** a model that was testing the support tools on real processes.

**How it showed.** `lantern who` showed whatever `X-Forwarded-For` the client had sent, or else the proxy's address.

**Cause.** Neither file set that header.

**Fix.** Both replace it with the client's address. Appending would still have shown the claimed address first.

**Test.** `clients/test/deployed-labels.test.ts`.

**Cost.** Behind a further proxy, the record has that proxy's address, unless nginx's `real_ip` module or HAProxy's `accept-proxy` is set up.
