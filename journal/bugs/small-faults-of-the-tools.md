# Small faults of the console and the commands

**Found by** testers, which are models, on real processes of 0.8.0. Each was seen once or twice. All are open, and none has a test.

## The console

| Where | What happens |
|---|---|
| Support | It says "not sent" if the connection that got the event has since opened and left 17 other topics. That record was dropped, so it should say "unknown" |
| Support | A feed's name, and the page's own link to a part, give a syntax error |
| Support | In a barred region it takes `wrong_region` for a bad token, in a dialog that will not close |
| Support | It shows only the first and last 20 events of an array, and 25 of a topic's viewers. After a change of token, data stays hidden until the next lookup |
| The map | With three problems at 1,280 px, its labels are 5 px high |
| The map | A region whose gateways are all dead stays green |
| The map | It can call an egress full when only its links are, and say "no link" after a delay grows |
| Wording | A home that is down is "cut off from" the others. `Bearer …` as a token gives "Please match the requested format" |
| The example board | "The board was reloaded." never clears, and Enter on a card loses the focus |

## The commands

| Command | What happens |
|---|---|
| `status` | It says "No problems" while the only relay of the outbox is dead |
| `status` | With a token that lacks `admin`, a well cluster shows `0/3` ready. A token of an old admin key is blamed on its `alg` |
| `status` | Before `form`, it speaks of an upgrade that can be taken back. If a region's inbound peer port is closed, its advice reads as the other region's |
| `outbox`, `feed` | An untrusted certificate gives Java's own message, which does not name `--ca`. With no token, `feed` does not name `LANTERN_TOKEN` |
| `outbox` | It warns at each start of a home that its token lacks, though that home has no boards |
| `init` | Run again for a rotation, it also says to form the new regions |
| `who`, `tail` | They show a feed as its parts, with the parts' own numbers |
| `dev` | Starting a killed replica once hung for minutes |
| HAProxy 2.6 | The shipped config gives a warning about the order of its rules |
