# A link that only reordered brought bytes into a region twice

**Found by** a model that recorded clients' requests under network faults.

**How it showed.** With a fifth of the packets 40 ms late and none lost, 3 to 9 kB came twice. With one in twenty 200 ms late, it was 13 to 46 kB in 8 s.

**Cause.** An overtaken datagram was given up after 15 ms, and its bytes were requested at once. A link learned to wait longer only by making that mistake, and never past 150 ms.

**Fix.** The link still delivers what follows a gap after that wait, but it [doubts](../../design/relay.md#links) the gap for 300 ms, and a puller requests nothing meanwhile. A queue, a cut or a recent real loss ends the doubt at once. A datagram that parity rebuilt counts as a loss if it never comes, so a lossy link is usually known before a repair is needed.

**Wrong guesses.** Holding up all that follows a gap for 300 ms stopped the second copies too, but raised p99 on a link with 0.5% loss to 456 ms, where 300 is allowed. Without the rule for a full link, a policer cost 809 ms in place of 672.

**Cost.** The first loss on a quiet link is repaired up to 300 ms later, unless parity covers it. A link that both loses and reorders is [a bug of its own](lossy-reordering-second-copies.md).

**Test.** `AwkwardLinkTest#datagramsThatAreOvertakenAreNotAskedForAgain`.
