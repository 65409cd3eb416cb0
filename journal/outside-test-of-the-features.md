# An outside test of the features of 0.6.0

A model that wrote none of the code listed the manual's promises, and tried to break them on real processes. It recorded what clients sent and got back while nodes failed. The builds were ac3d0ec2, acea7441, ba8b2da7 and 54a02d73. The host was saturated, so the times here prove little. The scripts are not in this repository.

## What held

No run repeated or silently skipped an event, and no process crashed. Events were lost only to the two early expiries listed below.

Nine runs judged several interfaces at once. They had kills, pauses, cuts, wiped and old disks, gateways, homes of 1, 2, 4 and 8 lanes, a region of 16, a mixed cluster with 0.5.0, and changed config files.

| Promise | Checked in those runs |
|---|---|
| Durable, ordered and resumable | 65,931 attempts to publish, and 315,240 deliveries |
| History's `lag_ms` is a bound | 26,732 answers, each timed from its request |
| A watcher's numbers rise, and end at the newest | 23,780 values, on WebSockets and event streams |
| A revocation lasts | 686 that every home stored |
| Rosters become right | 18 members, in the seven runs that had presence |

| Other scene | Result |
|---|---|
| 38,352 events, three quarters kept, with a retention of 3 s and eight faults | All 37,120 reads were right |
| Kept values through a cut past `max_hold`, and each disk wiped in turn | All 8,100 reads were right |
| Each of two homes rebuilt | Revoked tokens stayed out |
| 240 real clients, six of them behind a delay that crept to 12 s | No `live` page was over 3.7 s behind |
| Five backlogs of 20 MB over a capped egress, four with a further fault | Each cleared in 7 to 11 s |
| An idle gateway silently loses its replica and a spare, five times | Events flowed in 0.9 to 1.2 s. With 0.5.0 it took 0.7 to 1.0 s |
| Growing from 3 to 5 and back, and an interrupted move, with peer TLS | Those steps failed no publish |
| A region removed and added again, a changed address, and five bad files | Every process recovered |

## What broke

| Find | State when the test ended |
|---|---|
| A shorter `retention` was pending. A replica on an empty folder took it up, and 12 of 32 topics expired on every replica with no order | Fixed in 3158b406, and checked again |
| A region's removal was pending. A replica on an empty folder held nothing for that region, so 12 of 32 topics expired during a cut. With the right file, none did | Open at ba8b2da7 |
| A replica that was down during a revocation let the token read and publish after its restart | Fixed in 0ec72cb9, and checked again. A gateway that stayed up still passes a few requests while it catches up, as the guide now says |
| While a region's removal is pending, a restarted gateway answers `unknown_home` for it | Open at acea7441 |
| A removed region cannot be added again live with another count of lanes | Open at acea7441 |
| An empty replica that once started with the wrong `lanes` refuses the mended file, and advises the wrong count | Open at ac3d0ec2 |
| `lantern status` said that replicas of 0.5.0 had another config file, though all shared one | Changed in e14e27e4, and not checked again |
| Under load, `last: N` sometimes gave a `head` that was N+1 past `seq`. Nothing was skipped | Seen at ac3d0ec2. Later runs checked only that the replay was not too short |
| A restarted replica got back none of 240 viewers that had a list of addresses | At acea7441 it had 34 after 45 s, and no more later. Its share is 80 |

## What stayed in doubt

- In three runs, 18 `status` frames understated their lag by over 0.5 s when they were read. Three of them were read within a millisecond, which points to a stall of the test itself. History's bound does not depend on that, and never failed.
- Adding a region again failed 55 publishes between the two other regions, once. That run had no control.

## What was not checked

- Promise 4, client TLS, browsers, storms and high rates.
- The cap on kept values, their erasure, and damaged files.
- A change in the count of columns.
- Any change after 54a02d73.
