# A hook on a second socket closed without `signed_out`

**Found by** a model that was testing the hooks in Chromium. With the board's home in `homes`, 6 of 8 offboardings left `useBoard` closed with no error.

**Cause.** Each socket is a `Lantern` of its own. The second closed its subscriptions before it told the first, whose `error` the hooks read as they close.

**Fix.** Every socket's sign-out goes straight to the client that the application holds. That sets its error, and then closes them all.

**Test.** The last in `react-changes.test.ts`. The tester's script now gives the error 8 times of 8.

**Cost.** None.
