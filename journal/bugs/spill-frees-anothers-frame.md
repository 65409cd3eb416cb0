# A slow reader was dropped because another freed its spilled frame

**Found by** a model testing the port under stress. Of 2,000 slow TLS readers of the same events, about 55 were closed, and the log blamed a sound disk: `AEADBadTagException`.

**Cause.** [A stretch was fetched twice](slow-tls-reader-gets-garbled-events.md). If it was a frame's last, the frame was released twice, so its blocks were given away while another reader needed them. Only the encryption kept that reader from getting another event's bytes.

**Fix and cost.** Those of that bug. The check in `Overflow` comes before the release.

**Test.** In `RandomWiresTest` readers share events. None may be dropped, and the spill file must end empty.
