# A home that went back only a little started no generation

**Found by** a model testing the clients, from reading.

**How it showed.** A home was restored from a copy taken after the last heartbeat, and so lost a board's last event. A page then loaded a cached snapshot from before that edit, and was `live` and wrong for all of the 32 s that it was watched.

**Cause.** The relay learnt that a home had lost history only when it refused the next heartbeat's number. The sweep looks only for topics that are ahead of their boards.

**Fix.** The relays keep the epoch in which a generation's heartbeats are stored, in [their own table](upgrade-during-a-dump-stops-the-relay.md). A receipt from another epoch starts a generation. The page was then not `live` at any look.

**Test.** "a home's new epoch starts one generation" in `restores.test.ts`.

**Cost.** After a new epoch that lost nothing, pages reload a second time, and each board's next edit is a reset.
