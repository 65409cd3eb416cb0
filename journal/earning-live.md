# Earning `live`, and knowing the user

## The problem

A page that needed 25 ms for each of 80 events a second was 31 s behind, and said `live`. The replica
had written everything, and the frames were waiting in the browser. And the hooks guessed the user
from the token function, where a refresh, a switch and a sign-out look alike, so one user saw
another's board. Both times the good state was the default, and detectors took it away.

## What proves that a page keeps up

| Option | Verdict |
|---|---|
| The replica watches its socket | It did. The browser reads the socket, however slow the page is |
| A time in every frame | No round trips, but it needs a new server, bytes in each event, and an estimate of two clocks' drift. Not built |
| WebSocket pings | The browser answers them itself, ahead of the page |
| A `heartbeat` request | Its answer is a `ping`, like those that come unasked |
| **`unsubscribe` from the empty topic** | Chosen. Release 2733247 answers it by name, in the stream of events |

The lease runs from when a request was sent, since that is all that its answer proves. Asking every
2 s would give a bound of 4 s for 2.5 times the cost, and was not built. At 5 s, the slow page above
was at most 4.2 s behind while `live`. Behind a link whose delay grew by 0.5 s each second, it was 3.0 s.

**The cost.** One replica of 2733247, on an 8-core virtual AMD EPYC that also ran the clients, with
10,000 visible pages and no events. Old and new clients took turns, for 20 s each.

| Client | The replica's CPU, ms a second |
|---|---|
| 2733247 | 175, 160, 154 |
| With the lease | 401, 379, 400, 336 |

That is about 0.1 ms a round trip, and 3% of the machine. No page lapsed. It was not profiled; the
likely cause is that each request wakes an idle thread, while pings go out in rounds. If that ever
matters, a quiet connection could count pings as a rough clock, and ask less often.

**What went wrong on the way**

- An answer close behind a slow frame made the watchdog forget its patience, so a slow link was
  dropped again. It now forgives timeouts only while the lease is held.
- The server put any connection with a request in the line of those catching up, so a round trip
  would have put a viewer behind its project's storm. A lone round trip now counts as live.
- A replica says nothing of a home once its last topic is left, but the client kept its last word.
  A board that reloaded while its region was cut off said `live` for one frame.
- The outbox's heartbeats aged on the steady clock, which may stand still while a laptop sleeps.

A tab that is shown again says `lagging` for two round trips if its proof is over 7 s old. Keeping
the hidden term until the next answer would avoid that flicker, but would call a board `live` on a
proof 27 s old just as someone looks at it.

## Who the user is

`useLantern` is told. One hook, `useOwned`, keeps each value with what it was opened for, and
returns it only to a render that asks for the same. `react.ts` went from 178 lines to 164.

That alone leaves a leak. Applications often set the user first and fetch the token afterwards, so
the new user's client would open with the old one's token.

| Option | Verdict |
|---|---|
| Require `user` to equal the token's `sub` | Keeps no state, but refuses everyone whose ids differ, and does nothing for tokens with no `sub` |
| Remember the user of every token seen | If the token changes first, the new one is filed under the old user, and its owner is locked out |
| **Refuse the `sub` that the last user's client began with** | Chosen. It holds in either order. It lasts only as long as the component |

`clients/test/react-users.test.ts` notes every render under StrictMode, through switches within one
task, either order of user and token, a snapshot that lands late, a hidden `Activity`, lost rights
and a blocked page. Headless Chromium ignored a request to freeze a tab, so freezing and sleep are
tested on fake clocks. A real tab that was paused for 15 s said `lagging` before its first old event.
