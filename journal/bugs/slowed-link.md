# Lanes were sent back onto a link that had just slowed

**Found by** a model that recorded clients' requests under network faults.

**How it showed.** When a link's delay went from 60 to 1,500 ms, its lanes took a detour, were sent back, and left again. The region was 2 to 3 s late for 12 s.

**Cause.** The planner counts a longer delay as a passing queue for 5 to 10 s, and prices no queue on a link that is not full. The puller obeyed, though it could see the delay.

**Fix.** A puller ignores advice to take a link whose delay has grown by over 150 ms, while its present way is quicker and has room.

**Cost.** None seen. The planner counts the ignored advice as a failure of that link, and so returns to it a little later.

**Test.** `AwkwardLinkTest#lanesThatLeftALinkWhichGrewSlowStayOnTheDetour`.
