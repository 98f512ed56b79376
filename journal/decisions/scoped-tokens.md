# Scoped tokens

## The problem

A cluster had three tokens. Each covered every stream and key, and revoking one took a restart of every node. So a customer could not be shown its own home, a device could write any home's readings, and a team that needed one task needed the admin token.

The hard part is not the list of tokens. It is that a node tells of other homes in many ways besides rows, and has five ports.

## Where access is decided

| option | verdict |
|---|---|
| A check in each handler | Not built. There are 38 HTTP calls and four more ports, and the next call would forget its check. |
| Pass the scope down to the partitions and views | Not built. It changes the peer wire and the path of every reading, for clusters with no issued token too. |
| A `Gateway` that wraps the node's, for one token | **Chosen.** Every port already reaches the node through that interface. `ScopedGateway` narrows or refuses each method, and a new method does not compile until it does one or the other. |

An HTTP endpoint is also closed to issued tokens unless it names a `Reach`, and `ScopedTokensTest` fails on one that its table lacks. The status and the record are rebuilt field by field in `Sight`, and a key's result lines keep only listed fields. So a new field is absent until someone decides on it.

Two paths cannot use the wrapper. Readings in text, over HTTP and MQTT, share batches with other senders'. They ask the same `Caller` which streams it may send to, and have it turn other keys' rows into `invalid` ones before they are merged. For the three old tokens those are constant answers, once for each message or chunk, and their gateway is the node's own.

## What tells of another home

| way | answer |
|---|---|
| `globals`, `slide_readings` | Left out of a key's lines. |
| A label's `cause`, a failed slide, a task's status, the record's examples | They quote keys and values. A key gets only `outage` or `backfill`, or no detail. |
| A task's SQL, a stream's mappings | They may name a home. Blank in a key's manifest. |
| Value ranges, held seconds, counts of refusals, the node's metrics | Left out. |
| A column that is only called `home` | `OwnKeys` follows the first key column through every vertex and every kept revision. It is asked again for each piece of a subscription, since a revision can regroup under the same name. |
| Learned key ids | An id can name any key of its partition. A key's token is taught none and gets `stale_ids` for one. Its batches are decoded, filtered and encoded again. |
| "Not found; the tables are ..." | A manifest is compiled against the whole catalog, since only that shows what a change breaks. If that fails, or reads too much, it is compiled again against the readable part, only for the error. A hidden name and an absent one get the same words. |
| A team's new MQTT mapping | It could copy another stream's messages, so it needs the admin token. |
| A dry run's plan | It names the tasks that it shares with. Refused rather than narrowed. |
| The SQL process, which all sessions share | It never sees a token. The node gives each session a random pass, and answers its reads through that session's gateway. |

What is left: `coverage` and `rank_error` are figures of the fleet, and stay, since a label without them would promise nothing. A row shows whatever its task's author selected. `over_rate` and overload show that the fleet is busy.

## Where tokens live

They are a list in the cluster's map, which travels as patches. A Raft group of their own would have kept the map small, but needed a second lease. In the map, a change is a change to the catalog, and the catalog's lease already gives the promise: once it is answered, a node either has it or knows that it may not. Such a node answers 503, and never 401, or a client with a new token would give up for good. Only tokens with the prefix `surety_` wait for that, so a wrong old-style token gets its 401 as before.

A restore drops them, as does a return that `seal.broken` declares: neither can know what was revoked since. So does a removal after which most control nodes are gone or empty. At first that kept them, so as not to lock a whole fleet out during its worst hour, but then an answered revocation could be undone. The rule is narrower than the one for doubts, which also counts a log that is only doubted: by that, a power cut that one node of three does not survive would cost every device its token. So directories that go back undeclared, or are partly refilled, still bring their tokens with them.

A request to issue takes its own ticket. With the client's, a repeated call would get the first one's receipt, and a second secret that nobody stored.

## Measured

Three nodes with TLS, and 800 plugs, on four cores of a machine whose load was over 120. So the times are only a guide.

- Twelve clients issued 10,000 tokens in 276 s. Each thousand took the nodes 48 to 61 core-seconds with their other work, the tenth about as much as the second; the first took 91, cold. The stored map was then 1.8 MB. The three exact tasks kept every ceiling meanwhile, and through the kill below.
- With the controller killed, a revocation was answered in 1.4 s, which is the wait for the dead node's lease. An MQTT client, a `curl` subscription and the Java client's had all ended 0.8 s or more before that. The killed node came back answering 503, and then 401.

The cost of a reading was not measured, for old tokens or issued ones. Issuing is one commit and one barrier for each token; a call that issues many would share them.

## Wrong guesses

- I expected the cost of issuing to grow with the list, since `control.watch` sends the whole map. A control node asks itself first, and a local call is not encoded.
- Replacing a failure's whole detail looked safe. But the Kafka source reads a failed slide's `window_end` from it, to go on, so that part stays.
- `TaskDefinition.tasksRead` looked like a task's inputs. It also lists what those tasks read, so it would have demanded `read` on the raw stream from a team that was given only a summary.
