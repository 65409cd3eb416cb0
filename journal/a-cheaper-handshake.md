# A cheaper handshake

## The problem

A handshake took 355 µs of a return's 2,100. The aim was 200, on a published library, with post-quantum keys.

## Libraries

| Library | Verdict |
|---|---|
| netty-tcnative on AWS-LC | Its makers publish no build of it |
| Amazon's Corretto provider | It has ciphers and no TLS, and the TLS of JDK 25 has no hybrid exchange. Not run |
| netty-tcnative 2.0.87, whose BoringSSL samples ML-KEM's matrix four at a time | Chosen, though Netty 4.2.22 lists 2.0.86. The pom names every one of its jars, so that they cannot differ |

The server's side was timed alone, in memory, in turns, on a busy machine. Each figure is the mean of 400.

| µs | 2.0.86 | 2.0.87 |
|---|---|---|
| As shipped | 298, 303, 360, 367 | 259, 260, 275, 268 |
| X25519 alone | 177, 177, 211, 211 | 192, 194, 194, 195 |
| No tickets and no delegated tasks | 285, 285, 326, 333 | 256, 257, 261, 257 |
| RSA-2048 | 1,090, 1,145, 1,281, 1,292 | 1,115, 1,116, 1,141, 1,130 |

So ML-KEM fell from about 135 µs to 70. **The aim is missed.** Of what is left, X25519 takes 37%, ML-KEM 24%, the signature 11%, tickets 5% and Netty's choice of a certificate 4%.

## Around it

These are from three real replicas' profiles, scaled so that the old handshake is 355 µs.

| Part | µs | Verdict |
|---|---|---|
| The token: parsing, HMAC and claims | 55 | Left. No part is over a third of it, and less would take a parser of our own |
| The upgrade, with its write | 55 | Left. Half is the `send` |
| Accepting and registering | 55 | Left. Most is system calls |
| Registering the engine's finalizer | 11 | Left. Netty's engine without one needs its context released by hand when a certificate is replaced, while other threads may be using it. That is a risk of a crash for 0.5% of a return |

Each socket's engine is freed when it closes, so the finalizer holds no native memory.
