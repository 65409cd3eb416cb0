# Viewers wait behind a flood of publishers' connections (open)

**Found by** a model [measuring overloads](../past-the-capacity.md). While clients opened 15,000 connections a second to one core, half of the returning viewers waited 1.8 s, and some 8.

**Cause.** Once refusing new sockets has used up its budget, the port stops accepting, and all wait in the kernel's backlog. That has one order, and nothing tells a viewer from a publisher until it is accepted.

**Not tried.** Accepting without a limit would give the flood the time that stores events. A second port for viewers would part them, but is a new feature.

**Test.** `StormTest.aViewerDoesNotWaitBehindAFloodOfPublishersSockets`, which is marked, and runs only with `-DknownBugs=fail`. A viewer waited 1,172 ms in it, on a busy machine.
