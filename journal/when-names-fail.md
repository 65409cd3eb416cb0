# When names fail

## DNS is silent

Each reconnect looked its peer up again, and waited. With DNS silent, a 3 s network blip stopped a region of three for
as long as DNS stayed away, and nothing named it.

| Option | Verdict |
|---|---|
| The JDK's `networkaddress.cache.stale.ttl` | One line, and not built. It has nothing for a peer that was never dialled, such as a gateway's next replica, and tells operators nothing |
| Dial the last address at once, and refresh behind it | Not built. The first dial after a machine is replaced always goes to the old one |
| **Wait 100 ms for a fresh answer, then take the last** | Chosen. Publishing was back 360 ms after the network, in one run |

Every name is looked up at the first dial, and those that fail again every 10 s. Look-ups moved from virtual threads to
platform ones, one for each name at most: they block in native code, and the admin port runs on virtual threads.
A replica also [stores the addresses](bugs/start-while-dns-is-down.md), for a start during the outage.

## A machine's own name is loopback

Debian and Ubuntu map it to 127.0.1.1, so a replica that was listed by that name listened where no peer could reach it.

| Option | Verdict |
|---|---|
| Listen on every interface | It would form the region, but also open the admin port, and perhaps a peer port with no TLS, to a public network that nobody named |
| Listen on the address that routes to a peer | A guess, on a machine with several networks |
| **Refuse to start, and say why** | Chosen, for the peer port, if some other replica is not on loopback |

Client and admin ports only get a warning, since a proxy or an agent on the same machine may be all that calls them.
