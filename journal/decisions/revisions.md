# Revisions are successive tasks under one name

## The problem

To change 0.95 to 0.99, one had to delete the task and all that read it, and lose their results. Feeds, checkpoints and rows all belong to one plan, so a plan cannot be swapped under a task.

## What was built

Each revision is a whole `TaskEntry`, with its own id and feeds. `Revisions` is the list of those with one name. Clients, webhooks and the record know the task by its first revision's id.

| stage | in the map | ends when |
| --- | --- | --- |
| warming up | no `Tenure.after` | `Handovers` sees it keep up |
| shown | its `after` is the `last` of the one before | the next one has given a result, and this one's rows are safe |
| retired | no root, counts or input; only feeds | its results expire, counted from the task's newest |

## Choosing the slide

The old revision may have a decision on its way to the log as the switch is drafted. No option but the last was built.

| option | |
| --- | --- |
| Pick a slide some seconds ahead | A stall between draft and commit breaks it. It rests on timing, not on a fact. |
| Have the state machine reject a switch that came too late | Salvage replays the log's changes without its decisions, and would take another path. |
| Commit a fence, then confirm it | If the controller dies between them, results stop at the fence until the next has looked. |
| **Hold back decisions past the slide, pass a barrier, then draft** | Kept. The slide lies 2 s ahead, so nothing is normally held. `ControlMachine.take` guards the rest. |

Under a manual clock the apply fixes the slide itself. Were it left to the controller's next look, a replay that moved the clock at once would get a different boundary each time. Such a switch can still be called off while the clock is short of it.

A revision with results a minute or more apart is not asked for one as proof. A monthly bill would otherwise change a month late.

## Crossing it

The first design sent the first new result whole. But a program that follows `rows=changes` over HTTP takes only its first line as whole, and would have kept the old query's rows. So the view keeps its table of published rows, lists them all as removed, and fills it from the new plan's feeds. The next line is then the true difference. Webhooks, the Kafka source, the standby connection and the SQL port needed no change. A second copy of the rows for each reader was the other option, and would have been uncharged heap.

An edge from a task used to promise "nothing, for ever" to the parts that get no rows of an unshareable task. A later revision may be shareable, so those parts now follow the headers.

A reader's plan relies on more than names and types: which columns repeat another, and which keys may be null or partition the rows. `ResultShape.readAlike` compares those, and a revision that differs is refused while the task has readers.

A salvage adds every task afresh, which would have given old `window_end`s to the newest SQL. It now starts a revised task no earlier than its last switch.

## Wrong guesses

- Under a manual clock a revision first began at its predecessor's start. When that was itself still pending, the one that replaced it waited just as long, 30 s in the test.

## What stands in the way

- **A retired revision's joins and inner tasks run until its results expire.** Its rows live at its derived stream's partitions, and readers' vertices run beside that stream. To stop a vertex, its inputs' floors must be let go, and nothing may share it afterwards.
- **The first new result loads a view from its base**, with no reading ahead. With 60,000 rows, of which 33,000 changed, it reached a subscriber 177 ms after its decision, against 7 to 86 ms for its neighbours. That is one run, on three real nodes of a crowded machine.
- **A stopped task cannot be revised**, since it would never make the results before the switch.
