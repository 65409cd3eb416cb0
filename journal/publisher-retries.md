# How the publishers keep order through retries

**Problem.** An application publishes without waiting, requests fail in ways that may or may not have stored them, and each topic must still come out once and in order.

| Option | Verdict |
|---|---|
| One request at a time | Ordered, but a home 400 ms away, or one that takes 5 s to fail, stalls all others. |
| Pipeline a topic's requests, fenced by `seq` | Needs the publisher to be the topic's only writer, and to know its head. That is the outbox's case, not the general one. |
| **A topic is in one request at a time, which holds its oldest events, each with a key** | Chosen. A late copy of a request can only hold a prefix of what was sent since, so keys make it harmless. |

Only the last was built. Its price is that one topic moves at most 1,000 events or 1 MB a round trip: 2,500 events/s at 400 ms. A hot topic's publisher belongs in its home.

**What follows from it**

- *Doubt is sticky.* After one unanswered attempt, a later 503 or 403 says nothing of that attempt, so the event ends as `outcome_unknown`. Only `wrong_seq` clears it, since the home looks up the key first; a test against the real server holds it to that.
- *Deadlines are on the steady clock,* and checked before each attempt. It stands still in a suspended machine while keys expire at the home, so an event in doubt also heeds the wall clock.
- *A timeout shrinks the next request.* Allowing every request the time of the slowest link would hold a 1 MB batch at a frozen replica for minutes.
- *A refusal of a whole array names no event.* Failing all 1,000 would let one user's bad topic drop other users' edits, and sending each alone costs 1,000 requests. Halving the request finds one bad event among 206 in under 30.
- *Requests stop at 1 MB,* though replicas take 4 MiB. nginx refuses more than 1 MiB by default, and halving would find that limit again for each batch.
- *A full queue throws* and does not reject. With a rejected promise, a loop would go on and store the next, smaller event after the hole.

The seeded tests (`publisher.test.ts`, `BacklogTest`) lose answers, refuse part of a request and land old requests late, then compare each log with the order of the calls.

## Retries under overload

Both publishers already waited for `Retry-After` and a random time. Reading them against an overloaded home showed three gaps:

- The first random time was under 50 ms, so a crowd that was refused together came back together. After `overloaded` it is now up to 0.5 s, and doubles to 4 s. Other failures keep the short wait, since a failover should not pay for this.
- A topic that is refused inside a 424 frees its slot, so nothing bounded the retries of many topics together. A budget for each home does. In the tests, 20,000 topics that are refused for 20 s make at most 14,000 retries, and all are stored within 6 s of the end.
- An event whose deadline fell before `Retry-After` failed at once, and the application's next one went straight out. A 429's wait now belongs to the home.

A budget that fails an event when it is empty, as is usual for RPCs, would leave holes in topics, so events wait for it. Making each refusal add to a debt, and sleeping that off, would sleep long past a recovery; it was not built. Giving back each retry that succeeds lets a backlog drain at full speed.
