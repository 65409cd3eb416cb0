# Growing the peer format

## The problem

Every change to a message cost an upgrade in which regions were cut off from each other. And nothing on a connection
named the cluster: a staging cluster with a stale peer address was taken for production's home, and ten acknowledged
events were stored only there.

## Options for additions

| | |
|---|---|
| Agree on a version for each link, and keep an encoder for each | Exact, but a message is encoded once for many neighbours, and old encoders never leave |
| A tag and a type for each field, as in Protocol Buffers | Fields can also be removed. It costs a byte for each, and a rewrite of every codec |
| Fields in order, with a length around each message and list item | Chosen, and the only one built |

The last needed one line in most codecs. An unknown tag throws inside `WireReader`, and is caught where the message
began, so a handler must decode before it acts. It costs a byte or two for each list item, and for each message to or
from a gateway. Lists of entries keep the packed form, and so does the list inside a stored configuration, which the
new form would have made unreadable.

## The cluster's name

It could have gone into certificates, but the fault was met with `peer_tls: none`. It is in the greeting, and the
side that accepts now answers with its own. Otherwise the caller sees only a closed connection, and the caller is the
one with the wrong address. The dialler does not wait for that answer before it sends, so opening takes no longer.
The side that refuses leaves the closing to the caller, since a reset could overtake the answer.

An unnamed cluster does not match a named one. Letting it would allow a cluster to be named by a rolling restart, but
would also let a named staging cluster into an unnamed production.
