# `status` was green after a region's gateways died with its replicas

**How it showed.** A region lost power, and only its replicas came back. No viewer could connect, yet `lantern status` and the console saw no problem.

**Cause.** A replica noted a gateway only when their link ended, so it had to outlive the gateway. [An earlier fix](status-forgets-lost-gateway.md) had left this case out on purpose.

**Fix.** The file `gateways` also lists those that are attached. After a restart they count as departed, until this replica or a neighbour has a later word of them. The file is written when a gateway comes, leaves or starts to stop, and not for each report.

| When did it depart? | |
|---|---|
| When the file was last written | It would have to be written all the time. After an outage of an hour, a gateway that stays away while the others return would already be past its 15 minutes, and never be shown |
| When the replica starts | Chosen |

**Cost.** A replica that was away for over a day can name a gateway that was retired meanwhile: for 15 minutes, or for a day if the region has no other. After a restart of a region of one, its gateways are `lost` until they have dialled it again.

**Test.** The second in `lost-gateway.test.ts`, on real processes.
