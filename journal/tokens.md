# Checking tokens

## The problem

A token is checked on the thread that delivers events: once for each publish request, and 15,000
times at once when a neighbour dies. So the check must be cheap and must never wait.

## What it costs

`mvn test -Dtest=TokenCost`: the checking thread's processor time for each of 15,000 different
tokens, on a busy shared machine.

| | First storm | Second | Runs |
|---|---|---|---|
| HS256 | 12 to 16 µs | 10 to 13 µs | 3 |
| RS256 | 45 to 49 µs | 34 to 48 µs | 3 |
| ES256, the JDK's provider (602055e) | 411 µs | 391 µs | 1 |
| ES256, Bouncy Castle (chosen) | 84 to 98 µs | 71 to 90 µs | 2 |
| The same token again, any kind | 0.2 to 0.4 µs | | 3 |

The guess was that all three were cheap enough to ignore. With the JDK's ES256, a storm would have
spent 6 s of processor time, of the 20 that two cores have in the 10 s allowed. Bouncy Castle was
already there to read PEM files, so ES256 uses it.

The last row is a table of 256 recent tokens. It is for publishers, which send one token with every
request; a storm's tokens all differ, and a table large enough for them would help only the replica
that they had just left. An entry counts only while the keys that checked it are the current ones.

## Keys

| Question | Chosen | Instead of |
|---|---|---|
| A token names an unknown key | Refuse it, and fetch the key set in the background, at most every 5 s | The library's remote source, which fetches on the caller's thread |
| The key server is down at start | Start, vote, and stay unready | Refusing to start, which would let its outage take a region's majority |
| Noticing a changed file | Compare contents each second, and act when two reads agree | File times or watches, which miss a swapped link. One read could catch half a secret, which parses |
| A new certificate has come, its key not yet | Test that they match, and keep the old pair until they do | Failing every handshake in between |

## Against the specifications

- RFC 7518, 3.2 and 3.3: secrets under 32 bytes and RSA keys under 2048 bits are refused.
- RFC 7517, 5: a key that is malformed or of an unknown kind is passed over. So the set is parsed a
  key at a time, and one bad key cannot shut everyone out.
- RFC 7519, 4.1.3 would refuse a token that has an `aud` when no audience is set. We accepted it,
  since the `lantern` claim is required, until [that was found wanting](bugs/foreign-audience-passes.md).

Saving the secret file as other editors would showed that a Windows line end left a carriage return
in the secret, silently. A text secret now loses both bytes.

## Replacing the HMAC secret

With one secret, a change refused every publisher until it had a new token.

| Option, none timed | Verdict |
|---|---|
| Keep the old secret for a while after the file changes | A leaked secret would outlive its replacement, a restart would forget it, and a new token would still fail where the file is late |
| One secret a line | A secret may hold a newline, so released files would change their meaning |
| A list of files in the config | Each rotation would cost two rolling restarts |
| **Accept `FILE.next` while it exists** | Chosen. It needs no restart, and one `mv` ends the overlap |

## A key set with no usable key

It used to replace the good keys, and so took every replica out of its load balancer within a minute. It now counts as
an outage of the key server. The price: emptying the set no longer withdraws the last key. Listing another does, and
since [a later fix](bugs/emptied-key-set-keeps-key.md), so does leaving it empty for five minutes.

## Who may skip numbers

Any publish token could move a topic to 2^48 with a reset, and numbers never go back. Only the lane's leader knows
whether a number skips. Refusing every numbered reset at the client port would have been simplest, but would break
programs that name the next number. Asking the home first would take two round trips of the 5 s allowed. So the grant
travels with the draft, and in an array the refusal is that topic's result, not the whole request's. A peer that sends
no flag may skip, so the rule holds fully only once a rolling upgrade has ended.
