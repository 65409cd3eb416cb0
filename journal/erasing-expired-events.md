# Erasing expired events

## The problem

`retention` decided what clients are served, but nothing said when an event leaves the disk. With `retention` and `max_hold` of 5 s on a quiet cluster, a published marker was still in the write-ahead log of all three replicas after 12 minutes. The promise is now 5 minutes. Listing every place where an event's bytes are written found six ways to miss it.

| Place | Why it stayed | Cure |
|---|---|---|
| The write-ahead log | It rotated only by size, and a rotation overwrites only as far as the next lap reaches | A checkpoint every 30 s, and zeros over the stale end |
| A quiet lane's segment | It was closed only once its start was trimmed, so it lasted twice `retention` | It closes after 30 s |
| The stretch behind a dictionary | A whole run held its oldest dictionary, and a run lasts a sixteenth of `retention` | A run with a dictionary ends after 60 s |
| The hold for waiting replays | It was measured in whole runs too | It samples the point of expiry itself, and lasts 150 s |
| Dictionaries | They hold scraps of their samples | Below |
| The spill file; a removed region | A stalled reader's frame was kept for ever; nothing deleted those lanes | Below |

## The write-ahead log

Cutting the file short is simpler than writing zeros, but it must then grow again, and each fsync of a growing file also writes metadata. It would also give away the space that lets a full disk go on. Deleting the older file was not tried, because it is the fallback when the newer one's first frame is damaged. Under steady load the laps are about as long as each other, so there is little to zero.

## Dictionaries

The first plan was only to use each dictionary for a shorter time. That cannot work: a dictionary stays as long as the last event that it compressed, and a cut-off region can hold that event for `max_hold` after the sample has expired. So the samples lose whatever is peculiar to an event before training.

Six dictionaries were trained for each row, on 256 KiB of `bench/workloads/feed.yaml`, and each then compressed 20,000 new events. A leak is a sample's random 22-byte session id, whole, in the dictionary.

| Text is kept if each stretch of | occurs in | Bytes an event | Leaks, of 4,088 |
|---|---|---|---|
| (all text is kept) | | 160.5 | 174 |
| 8 bytes | 8 events | 169.3 | 0 |
| 8 | 4 | 164.7 | 0 |
| 6 | 8 | 163.4 | 0 |
| **6** | **4** | **161.3** | 0 |
| 6 | 3 | 160.9 | 0 |
| 5 | 4 | 161.5 | 0 |

The rest is replaced with bytes drawn from itself, so that the dictionary's entropy tables still fit ids and numbers. That takes 80 to 200 ms of a background thread, beside 40 for the training, every two minutes. Text that several events share can still enter a dictionary, which is why one is also dropped 150 s after its first sample.

## The spill file

Two promises meet here: a slow reader is never dropped, and an expired event leaves the disk. Half a frame cannot be taken back, so the rest must be kept. Encrypting it under a key that is only in memory keeps both, and AES-GCM's tag replaces the checksum.

## A removed region

Deleting its logs at the start would make a slip in the config file cost a whole window of refetching. They go after 4 minutes, which leaves time to put the region back.
