# The console

It has to show a reroute to a newcomer, and 200 replicas to an operator, from a jar that builds without Node.

- **Plain modules, checked by `tsc` through JSDoc.** A framework would need a build step or a committed bundle. In its place `dom.js` patches the page from a fresh tree. Replacing whole panels each second would drop focus and restart the arrows' animation.
- **No markup from strings.** All text enters as text nodes or attribute values, and the content policy forbids inline script and style. A Chromium test publishes HTML as a topic and as a payload.
- **Regions keep their places.** A layered tree would rearrange itself at the moment of interest, and a home's eight lanes may follow different trees. On a fixed ring, a reroute is one arrow that moves, with the number of lanes on it.
- **A ring of pieces, and a grid of squares,** hold 3 replicas or 40. The 40 were judged on a made-up view of 5 x 40, not on a live cluster.
- **History lives in the page.** Replicas store nothing for the console, and Prometheus is the place for more than five minutes. A view costs one request to each replica, so the page asks every second for up to 66 replicas, and every 3 s for 200.
- **The demo and the orders are served by `lantern dev`, not by a replica.** Killing the replica that served the page would end the show. It also keeps the orders same-origin, so their port can refuse every foreign `Origin` and `Host`, and a production replica has no code that breaks anything.
- **The demo's snapshot is kept by `lantern dev`.** Browser storage would give a second browser another board once the events had expired.
- **Replicas remember the gateways that vanish.** No config file lists gateways, so killing them all used to leave "No problems". A list kept by the page would not help `lantern status`, and an expected count is a setting that an autoscaler outdates. So a replica keeps the last report of each gateway whose link ended while in use. The newest report across the region wins, by the gateway's own clock: a replica that wakes from a pause reads old reports late, so the replicas' clocks would give the wrong order. Counting any new gateway as the replacement was rejected, because restarting one of two dead ones would clear both.
- **Controls have keys.** Patching by position left focus on whatever took a button's place, so Enter after "stop" wiped a disk.
