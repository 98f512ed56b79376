# An alert reads its own last output

## The problem

"Over 250 kW for five minutes, until it is under 230" took two tasks, and cleared when the meter died. An alert's state outlasts any window. Every other operator rebuilds its state from retained input, and checkpoints may be lost.

## Where the state lives

Only the last option was built.

| option | |
| --- | --- |
| In the control group, beside the headers | Every key's count would pass through one Raft log and one loop. |
| In the task's feed of rows, as changes and bases | Cheapest when nothing changes. But pending counts and each key's last row must be hidden from every reader of that feed, the last row changes each slide anyway, and a split's child starts its rows from blocks, not from its parent's rows. |
| **A vertex that writes its whole state at each result, and reads it back for the next** | A vertex's feed is already replicated, compared, backed up, and shared out by key across a split. |

The query becomes an inner task, with `when` and `clear` as two more columns. So a condition has the whole expression language, and one that divides by zero fails its slide as any column would. `Alerts` joins those rows with the state by key. The user's task selects the state's rows that have a `since`.

The operator keeps nothing between results. A copy on the heap would spare one local read and decode. Without it, every result takes the path that a restart takes, so no rare path is left to be wrong. A quiet key has no row in the state.

The edge to itself is not in the graph, which stays free of cycles. `VertexEntry.stateNeededAt` names the one result that a position needs. The inlet, retention, mending and the retirement of a revision all ask it.

## Revisions

An ordinary revision makes results while it warms up, and the switch is chosen later. An alert cannot: what it takes over depends on that slide, and its output must not change once written. Taking over at its own start would drop the keys that the old revision fires before the switch.

So its vertex waits for an `Onset`, which the switch's commit writes. The inner task gives the proof that the revision keeps up. A revision that is replaced before its first result passes on what it was to take over. Counts begin again, since they counted other conditions.

## Wrong guesses

- Results first showed the query's globals, as other readers of inner tasks do. A webhook is called whenever a global changes, so an alert on the fleet's median would have paged every second.
- Holding back a revision's retirement seemed enough to keep its state. But after two lost control nodes, the log can lack what the map has done. The old revision was then given up while the new one needed it again, and the alert waited for ever. It now begins afresh.

## Checked

`AlertModel` replays each key's whole history. With `-Dsurety.alerts=true`, half the tasks in every test of `RandomGraphsTest` have an alert.

Three real nodes on a crowded machine had 200 feeders, of which 20 died. One node was killed, the alert was revised with 91 keys firing, and then all nodes were killed. All 143 results matched a separate script, and a webhook got exactly the 272 firings and clearings. One run. In another, 100,000 firing keys came through a revision and a split.

## What stands in the way

- **Unchanged state is written again at each result**, and passes through a derived stream. So empty time is not free while a key fires or counts. On three real nodes of a crowded machine, a jump of 400 days with one firing key took 23 s under `forget: 4h`, for 14,400 results with a row. With `10m` it took 10 s. One run each. At that rate, the default of 30 days at a slide of a second would take about an hour. Only a feed of changes would cure that.
- **Every row of the query is shuffled once**, though most are quiet. A query whose rows are already at the right partitions could skip that.
- **A task that must begin afresh loses its firing keys.** A salvage reads no derived feed.
