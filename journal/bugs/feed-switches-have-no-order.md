# A feed is half off after a call that got 200

**Found by** a model testing feeds, in two ways. A switch that had got 424 arrived late and undid a later one, in 5 rounds of 6. And two opposite calls both got 200 and left 16 to 29 feeds of 60 partly on.

**Cause.** A call sent one draft to each of eight parts. Each lane's leader obeyed whichever came last, and nothing ordered the calls.

**Fix.** A call first takes a ticket, the next number of one hidden topic of the home. Each part stores the highest ticket that it has seen, even from a call that changes nothing, and obeys no lower one. If the tickets' lane loses its history, the call that meets a higher ticket gets 424 and makes the tickets skip to it, so its repeat works.

**Designs that were dropped,** on paper:

| Design | Why not |
|---|---|
| Read the heads, then switch only from that range | A call that changes nothing leaves no trace, so an earlier call that is still on its way is obeyed after it |
| Move all parts to one range, the highest that any call named | The same hole. And a part that has filled a range would make a mere repeat reset the other seven |
| Each part gives out its own ticket, and obeys only the last | Backends that all turn one feed on as they start would fail each other. A leader of 0.8.0 would also read the first round as "off" |
| Hold a 424 until its draft's deadline | A timer, and no help to two callers |

**A regression on the way.** Both steps first shared one publish's deadline, so a tester could switch no feed over a link of 1.1 s each way. Each step now has its own.

**Test.** `sim.publish.FeedSwitchTest`, and two mutants. The random worlds now switch through the same class as the port.

**Cost.** A switch takes two commits in a row, where it took one, and so may be answered after up to 10 s. Each feed that was ever named keeps up to 16 more heads. While a leader or the port runs 0.8.0, switches are as unordered as before.
