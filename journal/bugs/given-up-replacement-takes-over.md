# A replacement that was given up took another region's publishes

**Found by** a tester, which is a model, on real processes of 0.8.0.

**How it showed.** A replacement was formed out of Sydney's reach, and given up when the real Lisbon returned. It later reached Sydney. During a rolling restart of the real home, 16 to 36 of the 160 publishes that Sydney acknowledged were lost. After an outage of 10 s, 112 were.

**Cause.** A region shunned other tenures only of a home that had an heir, and a home that was formed with no order never had one. So the replacement took each session of datagrams that a real replica left.

**Fix.** [A stated life](../a-stated-life.md). A region works only with the life that its file gives. The replacement has a higher number, which no region confirms, so it never forms. The same script now loses 0 of 160.

**Test.** `NewLifeTest#machinesThatOnlyTheirOwnFileListsTakeNoPublishAndFenceNobody`, and the second test of `fence.test.ts`. Random worlds now have such sites.

**What stays open,** as `first-life-drill-takes-publishes`. A second reader, also a model, saw that every test raised the number. A site that does not, and begins with `--unconfirmed` or from a marked backup, is still passed publishes while a home in its first life is down.

**Cost.** A replacement waits for another region, unless it is ordered with `--unconfirmed`.
