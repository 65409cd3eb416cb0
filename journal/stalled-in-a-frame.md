# Readers who stall in the middle of a frame

## The problem

A slow reader is meant to be only a cursor. But a socket can fill in the middle of a 256 KiB event,
and half a frame cannot be taken back. We held the rest on the heap, and closed the next such reader
once they held a quarter of it. The contract says that a slow reader is not dropped. The audit showed
the gap with 1,000 readers on a 128 MiB heap: most were closed, and so was an unrelated slow reader.

## Options

Only the last was built. The others each break a promise, so there was no trade to measure.

| Option | Why not |
|---|---|
| Keep an offset, and read the event from the log again | The event may expire first. The frame could then never be finished, and the reset never sent |
| Hand the whole frame to the kernel | 256 KiB a reader, against a goal of 64 |
| Start no large event while memory is short | Stalled readers would hold up everyone else's large events for ever |
| Put `type` last, so that half an event can be closed off as a reset | It needs the state of a JSON parser at the cut, and sends clients junk |
| **Move the oldest rests to a scratch file** | Chosen. Memory is bounded, the reader is kept, and the disk is touched only past 32 MiB |

The file is in checksummed blocks, since a damaged disk must not become a wrong event. If it is full
or failing as well, the reader is closed. We know of nothing else that keeps both memory and the
bytes honest then.

## The same kind of fault on the way in

Half-sent requests were bounded for each socket, and 4,000 of them took that replica down. They now
share a budget. Past it, the one who has been silent for longest goes. Refusing the newcomer would
have let idle sockets shut out every request that spans two packets.

## What we missed at first

A review and the audit found each of these in the first version.

- Removing a Netty decoder hands on its bytes as one more read. That was measured again, and one
  client too many shed 38 of 49.
- Netty buffers a TLS handshake record until it is whole. Half a hello on 4,000 sockets ran direct
  memory out.
- A write that Netty holds, and the rest of a frame under 20 KiB, were in no budget. Sockets are
  admitted at 8 KiB each, so both now count, and writes shrink to 2 KiB past the bound.
- History drew 16 KiB of its quota, read up to 512 KiB, and only then asked for the rest. Pipelined
  and unread, such pages kept new connections waiting for 18 s.
