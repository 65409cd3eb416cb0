# A goodbye that followed a renewal was dropped

**Found by** a model that tested the port's fixes. A client renewed its token, closed with 1000 and exited. If the server read all that at once, the member stayed listed as a lost one.

**Cause.** A renewal pauses the connection until others have had a turn. The close frame was still in the decoder when the socket closed.

**Fix.** Once the socket has closed, the decoder gives up what it holds, whatever held it back. Only a close frame is acted on, so no further signature is checked.

**Test.** `TokenInForceTest.aGoodbyeThatIsReadTogetherWithRenewalsAndTheSocketsEndUnlistsAtOnce`.

**Cost.** Held frames are unmasked once at a close. Not measured.

**Not covered.** A held `leave` with no goodbye after it is still dropped, and its tab is unlisted as a lost one.
