# Design decisions

An entry that a later one overturned says so here, and links to it at its head.

## Saving readings

- [Closing a slide: an elected leader, or none](elected-or-leaderless.md)
- [Key lookup and the identity check](key-lookup.md)
- [Enforcing max_rate across partitions](rate-limit.md)
- [A refusal that can lapse](stale-attempts.md)
- [How the client decides to resend](client-failover.md) (overturned in part)
- [One tick, and batches that are earned](one-tick.md)
- [A replay is told what is closed](seals-and-loads.md)
- [The CPU around the readings](around-the-readings.md)
- [Judging rows that come in no order](scattered-rows.md) (overturned)
- [A batch with a few late rows](few-late-rows.md)
- [The table decides the order](ranks.md)
- [Numbered batches](numbered-batches.md)
- [Judging by bitmap, and sealing ahead](dense-seconds.md)
- [CSV of plain numbers](csv-of-plain-numbers.md)
- [One round for each node](one-round-a-node.md)
- [Should results go before readings?](results-before-readings.md)

## Outages

- [Holding a second for its backlog](held-seconds.md) (overturned in part)
- [Keys that owe](keys-that-owe.md)
- [A second waits for readings that are known to be held up](held-up-readings.md) (overturned in part)
- [No notice is no evidence while a node is not reading](unread-notices.md)
- [A writer that holds its program back tells every partition](a-sender-that-is-held-back.md)
- [What the outage rule costs a large fleet](cost-of-the-outage-rule.md)
- [Senders declare their progress](declared-progress.md)
- [How each client knows its progress](clients-declare-progress.md)
- [Replacing a tenth of the keys held results for 15 minutes](replaced-keys.md)
- [A hold that ran out refused backlog that was 3 s old](a-hold-that-runs-out.md)
- [Any open second may spill](any-second-spills.md)
- [Answers in an outage](answers-in-an-outage.md)
- [A stall of half a second made results 2 to 20 s late](a-stall-that-held-seconds.md)
- [Three ways in which `outage` still refused readings](three-refusals.md)
- [How far a writer's program has got](how-far-a-program-has-got.md)

## Storage

- [The slide log](slide-log.md)
- [Writing the log, and the buffers around an entry](writing-the-log.md)
- [A commit waits for one force, and a leader is judged by its commits](one-force-a-commit.md)
- [Reading the past](reading-the-past.md)
- [Readings at their keys' ids, and blocks of tiles](tiles.md) (overturned in part)
- [Blocks sorted by value, and one column codec](block-format.md) (overturned in part)
- [A snapshot stands on blocks](snapshots-and-blocks.md)
- [A stream that retains its readings](retained-readings.md)
- [A lowered `retain` needs `give_up`](giving-up-history.md)
- [Appending columns, with null held as zero](appended-columns.md)

## The main job's operators

- [Value-range counts](value-range-counts.md) (overturned in part)
- [Range owners, or counts at each partition](owners-or-partitions.md)
- [Counting with no sort, and adding counts as bit planes](counts-in-planes.md)
- [Moving value ranges](moving-ranges.md)
- [Comparing 400,000 medians with a median that moves](keyed-threshold.md) (overturned in part)
- [A value index in place of the band](value-index.md)
- [The Vector API, with no flag and no cold start](vector-kernels.md)
- [Finding each key's own quantile](per-key-quantiles.md)
- [Fewer rows, and a base in slices](cheaper-rows.md) (overturned in part)
- [Rows by column](rows-by-column.md)
- [One home for window arithmetic](one-home-for-window-arithmetic.md)
- [Narrow lanes, and each key's counts as bit planes](narrow-lanes.md)
- [A day's quantile for each of 2,000 feeders](a-day-of-quantiles.md)

## Queries and the graph

- [Planning queries](query-planning.md)
- [Refusing SQL by default, and Calcite without its libraries](refuse-by-default.md)
- [Energy: aggregates that follow the order of readings](energy-aggregates.md)
- [Exact aggregates, and one class for each](exact-aggregates.md)
- [Proving a rank error without grants](proven-bounds.md)
- [Every edge is a pulled feed](pulled-feeds.md)
- [One host for every operator](one-host.md)
- [Derived streams, and when to shuffle](derived-streams.md) (overturned in part)
- [Where a table's rows live](tables.md)
- [Planning joins, and tasks that read tasks](joins.md)
- [One view for a task's subscribers](shared-views.md)
- [Shuffling partial aggregates](shuffling-partial-aggregates.md)
- [The grid example, cold and through faults](a-cold-grid.md)
- [A late reader waited 1.3 s for a replica that was further behind](late-readers.md)
- [Revisions are successive tasks under one name](revisions.md)
- [Local days and months are built from parts](local-days-and-months.md)
- [An alert reads its own last output](alerts.md)
- [What 200 new tasks cost the running ones](many-tasks-at-once.md)

## Replication and faults

- [Owning Raft's rules](own-raft-core.md)
- [The replication library, and how much of it to use](replication-library.md) (overturned)
- [Taking over at the close](takeover.md) (overturned in part)
- [Telling a busy leader from a broken one](busy-or-broken.md)
- [A starved leader is replaced, but that is not why results are a second late](starved-leaders.md)
- [Surviving two losses](surviving-two.md)
- [Replicas that only store](storing-replicas.md)
- [The old-disk guard](old-disk-guard.md) (overturned in part)
- [Restarting beside a dead voter](restart-beside-a-dead-voter.md)
- [Who votes while a replica moves](votes-in-a-move.md) (overturned)
- [Acting only on a catalog that is current](catalog-lease.md)
- [From a close to its result, on three small nodes](the-close-traced.md)
- [Levels](levels.md)
- [Rows that differ](rows-that-differ.md)
- [Slow machines and the lead](slow-machines-and-the-lead.md)
- [A cluster that is short of CPU gets slower](starved-clusters.md)
- [Restarting every node](restarting-every-node.md)

## Backups and removals

- [A backup of a running cluster](online-backup.md)
- [Directory tokens in place of eras](directory-tokens.md)
- [Restoring from copies of different ages](salvage.md)
- [Removing nodes: collect, plan, apply](planned-removals.md)
- [A split's parent lost its fence, and six crashes and waits that stay](lost-fence.md)
- [Labelling every doubt](labelling-doubts.md)
- [An old directory waits for its cluster](upgrade-gate.md)
- [Three limits that no rule removes](limits-that-stay.md)

## Load and memory

- [What a task can give up that really saves CPU](overload.md)
- [Saving past capacity](goodput.md)
- [Ingest takes the priority of its tasks](priority-of-ingest.md)
- [One budget for the heap](heap-budget.md)
- [Keeping the heap near what is live](heap-size.md)
- [Starting from an AOT cache](aot-cache.md)
- [Cold starts](cold-starts.md)
- [New tasks go on trial](new-tasks-on-trial.md)
- [One-off queries are tasks with bounds](bounded-tasks.md)
- [Ten million plugs on three two-core nodes](ten-million-plugs.md)
- [What stalls the logs while a node comes back](unforced-writes.md)
- [What an open reading and a key are charged](price-of-a-reading.md) (overturned in part)

## Large clusters

- [What grows with the cluster](scale-limits.md)
- [Moving replicas without losing a copy or a ceiling](placement.md) (overturned in part)
- [A controller that does no harm](harmless-controller.md) (overturned in part)
- [Splitting a partition while it runs](partition-splits.md)
- [The combining tree](combining-tree.md)
- [Knowing who is alive without pinging everyone](hearsay.md)
- [The control state and the survey in a large cluster](state-and-survey.md)
- [Logging and storing the map as patches](map-patches.md)
- [Many nodes joining at once](joining.md)
- [The national fleet on thirty machines](the-national-fleet.md)
- [Losing two of thirty nodes](scattered-replicas.md) (overturned in part)
- [Skew, a full day and five hundred nodes](the-last-large-runs.md)
- [Copying history at the hardware's speed](rebuilding-fast.md)
- [A new copy votes before it is whole](voting-before-filling.md)
- [What the control plane does at a thousand nodes](control-at-a-thousand.md)

## Interfaces

- [MQTT with no broker](mqtt.md) (overturned in part)
- [Reading devices' own messages](topic-mappings.md)
- [Keeping what a PUBACK cannot refuse](kept-messages.md)
- [Giving a message its arrival time once](replicated-mqtt-sessions.md)
- [Which parsers read CSV and NDJSON](text-parsing.md)
- [A doubt is settled from the whole text](doubts-in-text.md)
- [Kafka Connect: when to commit, and what a record is](kafka-connect.md)
- [Webhooks: who sends, where the cursor lives, and where the secrets do](webhooks.md) (overturned in part)
- [Kafka records by row](kafka-rows.md)
- [PostgreSQL's protocol: whose engine, and in which process](postgresql.md)
- [The same queries, put to PostgreSQL](postgresql-second-reading.md) (overturned in part)
- [Certificates before there is a cluster](secrets.md)
- [Counting every result once, for longer than it is kept](the-record.md) (overturned in part)
- [The dashboard, metrics and log are views of the status](watching-from-the-status.md)
- [Devices in ticks and rounds](mqtt-rounds.md)
- [The last devices to come back](latecomers.md)
- [Text on a tick, and through a pipe](text-on-a-tick.md)
- [One session for each client, and no seals](sessions-in-doubt.md)
- [The Kafka sink wraps its converters, and traces nothing](sink-wraps-its-converters.md)
- [The SQL port runs only what has been compared](sql-only-what-was-compared.md)
- [The SQL port proves a start, or asks for one](sql-prove-a-start.md)
- [The SQL port's last three differences](sql-digits-and-zeros.md)
- [A standby for every live subscriber](a-standby-by-default.md)
- [Each webhook delivery has its own connection](webhook-one-connection-each.md)
- [A load acts on what it knows](what-a-load-assumes.md)
- [Counts of refusals go to a neighbour](refusals-on-two-disks.md)
- [Unhurried devices, and room at the warm nodes](unhurried-devices.md)
- [Scoped tokens](scoped-tokens.md)
- [Whose key a token has](whose-key.md)

## Tests and documents

- [The simulation, and what it found](simulation.md)
- [Steering real nodes into every path, on any machine](audit-scripts.md)
- [Testing two faults at once](two-faults-in-tests.md)
- [Checking every answer at full scale](checking-at-full-scale.md)
- [Sending and checking from many machines](sharded-benchmark.md)
- [Fuzzing in two ways](fuzzing.md)
- [A shorter CI](a-shorter-ci.md)
- [CI on a host that takes the cores](ci-on-a-shared-host.md)
- [A shorter manual](a-shorter-manual.md)
- [The folders of `ingest` and `control`](folders-of-ingest-and-control.md)
- [Samples of every format](samples-of-every-format.md)
- [An upgrade to a patched build](an-upgrade-to-a-patched-build.md)
- [CI on eight cores](ci-on-eight-cores.md)
