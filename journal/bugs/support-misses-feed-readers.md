# Support denied events that a user had been sent

**Found by** a model that was trying the product as a newcomer.

**How it showed.** Alice read a project's feed, and got three edits of one board. The Support page said of each that no connection on record was sent it. `lantern who --sub alice --topic BOARD` said "0 open". The page could also say "not sent" of an event that a connection got before it left over 16 other topics.

**Cause.** Both tools matched a connection only by the topic's own name. And a connection's record did not say that it had dropped anything.

**Fix.** A connection now matches a topic if it reads the part of a feed that shows that topic. The page says `unknown` for such a reader, and names the feed. A record says whether it has dropped a subscription, and the page then says `unknown` in place of `not sent`.

**Not built.** To say `sent`, the page needs the event's number in the feed's part. The log has that, but no read gives it for a topic's events. Comparing times would be a guess, since they come from two clocks.

**Tests.** Two in `support.test.ts`. The first replaces a marked test that required `sent`. It requires that the page names the feed and denies nothing, and that the reader is listed.
