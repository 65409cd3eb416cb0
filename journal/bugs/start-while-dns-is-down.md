# A replica that started while DNS was down found no peers

**Found by** a model reading the manual for what it admits.

**How it showed.** Running replicas rode out a DNS outage on the addresses that they had. One that restarted meanwhile could dial nobody, or could not even listen under its own name, until DNS was back.

**Cause.** Addresses were kept only in memory.

**Fix.** `AddressBook` keeps each listed name's last address in the file `addresses`. It is used only once a look-up has failed, so a working DNS never loses to a stale address. It is written on a thread of its own, and only after the folder has been accepted.

**Cost.** If DNS is silent and does not refuse, each look-up at the start still waits for the resolver's timeout. A gateway has no folder, and [waits for DNS](gateway-exits-while-dns-is-down.md).

**Test.** `AddressBookTest`. Three real replicas, listed by name, were killed and started again with no name resolving, and stored a publish. With the files deleted they did not start.
