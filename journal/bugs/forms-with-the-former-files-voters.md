# A region formed with the voters of a former config file

**Found by** a model that was testing forming and restores on real processes.

**How it showed.** One replica started on an empty folder, with a file that listed only itself. The file then gained two replicas, and `lantern form` formed the region. In each lane that the first replica had started, it was the only voter. It acknowledged publishes while cut off, and its disk took them with it. Between 5 and 19 of 24 topics were affected.

**Cause.** An empty lane read the config file once, when the process started. The order was compared with the file in force, but the first entry was written from that first reading.

**Fix.** An empty lane follows the file, and gives up an election that it began under another. An order lapses when the file lists other replicas than it names. Without that second rule the first would have let an order for three form a region of one. A model that read the fix saw the same hole under `serve --form`, which now holds only while the file lists most of the replicas that it did at the start.

The same mistake was in a lane that starts over beside one that works. It made a voter of every listed replica, including newcomers and removed voters. It now takes the voters of the working lane.

**Test.** `FirstVotersTest`. Its first version passed on the old code, because another replica happened to start every lane. It now gives the order only to the replica that had the former file.

**Cost.** None. A region that has already formed wrongly stays so: `lantern status` says which replicas are not voters, and `lantern members add` mends it.
