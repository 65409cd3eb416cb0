# A new reader's stumbles

A model that had only the README and the manual tried the product. `cc204046` mended the manual, and five of the program's own messages were left.

| Message | Cause | Now |
|---|---|---|
| `lantern status` gave no way out of a lost region | | It names `form --accept-loss` and the guide, but only if none of the home answers and another region is cut off from it. An operator whose own network is down is not told to give up events |
| `lantern feed on` said `not_found` | 0.7.0 has no such path | It says to upgrade |
| `lantern help` said "Unmatched argument" | | It is picocli's own command |
| `lantern prepare` ended in silence | | It names the cache, also when that was there already |
| The JavaScript client blamed a proxy | A draining replica closes new sockets with 1012. The client then asked over HTTP, and took the usual 400 for a dropped `Upgrade` header | It says that the replica is stopping. A proxy's 502 to 504 is put down to the replicas behind it |

A first try did not show the last one. A client with no token counts as connected once its socket opens, and explains no close after that.

## Other checks

- **The first command.** On two cores of a busy machine, once built, `lantern dev` was ready in 18.1, 17.5 and 18.9 s, each time in a new folder.
- **The changelog's steps** took a region of three from 0.7.0 to level 4, with no load and no auth. A cursor from 0.7.0 resumed.
- **Config files.** Two samples were saved again in 55 ways, as editors and people would. None was misread. A no-break space after a key was refused with the next line's number and no cause, and is now named.
