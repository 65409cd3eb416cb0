# `lantern history` hung when an answer stopped part of the way

**Found by** a model that was testing the commands on real processes.

**How it showed.** The command never ended, and never tried its next address.

**Cause.** The timeout of Java's HTTP client covers only the headers.

**Fix.** A whole page has 30 s.

**Test.** `HistoryCommandTest.itLeavesAReplicaWhoseAnswerStops`.

**Cost.** A full page needs a link of about 150 kbit/s.
