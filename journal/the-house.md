# Three modules, and layers that show

## The problem

The server had grown from 32,000 lines to 56,000, in 29 packages side by side, with the load generator and the outbox among them. A replica carried a PostgreSQL driver. `gateway` was the client port, gateways lived in `remote`, and "relay" meant both the link between regions and the outbox's process.

## The move

It was one commit, made by a script that was rerun on each new state of the code until nothing else was in flight. That let the move be prepared and tested beside other work.

| Lines of source | Before | After |
|---|---|---|
| One module | 56,324 | |
| `server`: `base` | | 7,003 |
| `server`: `replication` | | 17,662 |
| `server`: `storage` | | 9,762 |
| `server`: `slices` | | 4,212 |
| `server`: `edge` | | 8,843 |
| `server`: `node` | | 8,822 |
| `outbox` | | 1,712 |
| `lab` | | 7,068 |

The growth is not the move's: it is columns, overload and the rest, which landed just before.

Four things stood in the way.

| | Choice | Not taken |
|---|---|---|
| `Main` named every command | Other modules add theirs as service providers, and the launcher leaves them off the class path of `serve` and `gateway` | A main class for each module: `--help` would have listed only some commands |
| The training run called the load generator | It starts `lantern bench` as a process | Moving `prepare` to the lab: the JDK's cache fits only the class path that it was trained on |
| The client port and `slices` used the publish API, which sat in `publish` | The API and the door moved to `base/admission` | Letting `edge` use `replication`, which gateways do not run |
| The outbox used the admin port's plumbing | It depends on the server, and a few of those classes are public | A fourth module for five small classes |

The script rewrote two strings that only looked like packages. One was `lantern.publish` in a test, where it names a token's claim. The other was `lantern.relay` in the outbox's SQL, where it names a session setting: the relay then took its own deletes for a stranger's, and reloaded every page after each. The Java tests passed, and the move landed before the tests on real PostgreSQL had run, which caught it. Every other changed line that holds a package's name was then read. A rename by text should leave string literals alone.

## Left

The codec for records, the single route table and the single budget type were not merged. `Message`, `Session`, `Reply`, `Subscription` and eleven other names are still used more than once, down from 27.
