# Replicas that started while DNS failed missed an order to narrow

**Found by** a model that was testing residency and changes of the config, on real processes.

**How it showed.** Two replicas were down during the order, and started during a DNS outage. They rejoined by remembered addresses, and passed new events to a barred region.

**Cause.** The question about missed orders had an address book of its own, which was always empty.

**Fix.** It uses the folder's address book, as every other link does. [What is in force](../../design/settings.md) has the rules.

**Test.** `InForceQuestionsTest`.

**Cost.** None.
