# A gateway exited while DNS was down

**Found by** a model fixing [start-while-dns-is-down](start-while-dns-is-down.md), which left it.

**How it showed.** A gateway whose `--client` or `--admin` was a name exited at its start. With no supervisor, it stayed down after DNS was back. One that listens on an address already started, and waited for its replicas' names.

**Cause.** It has no folder in which to keep addresses, and took a failed look-up for a wrong name.

**Fix.** It tries each second, and warns once a minute.

**Cost.** A misspelt name no longer ends the process. It is warned of, and the gateway never listens.

**Test.** `BindingTest#aNameIsWaitedForWhileDnsIsDown`.
