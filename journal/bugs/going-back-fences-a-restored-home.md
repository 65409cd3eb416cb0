# Taking an upgrade back made a restored home count as the replaced one

**Found by** a tester, which is a model, on real processes of 0.8.0.

**How it showed.** During an upgrade from 0.7.0, a home was replaced and then restored. The upgrade was taken back, as `lantern status` allowed. On the next upgrade the home's first replica was fenced on its own sound folder.

**Cause.** A leader of 0.7.0 dropped the restored home's new tenure from its log. The home fell back to its root, which was listed as replaced.

**Fix.** [A stated life](../a-stated-life.md). The life is in a file of the folder, which no leader rewrites. Older releases refuse a config file that has `lives`, so `lantern status` no longer offers the way back.

**Test.** `UpgradeViewTest#offersNoWayBackOnceALifeIsRaised`.

**Cost.** Replacing a home ends the way back from an upgrade.
