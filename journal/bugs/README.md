# Bugs and their causes

## Verdicts and changes of terms

- [A change began before its slide, and a second passed both limits](change-begins-early.md)
- [The detail of a `future` showed other rows' dates](future-shows-other-dates.md)
- [A reading counted although its only verdict was `future`](future-that-counts.md)
- [A row that came on time was late, because it waited for a loan](loan-across-the-close.md)
- [A split stranded a loan](loan-past-the-fence.md)
- [A later send overtook an earlier one during a split](order-through-a-split.md)
- [One key counted twice, by the way that it came](outer-spaces.md)
- [A stream's past settings filled the catalog](past-terms.md)
- [The resend of a saved reading was refused after a change of timing](resend-after-a-change.md)
- [A shorter lateness did not hold from its slide](shorter-lateness.md)
- [A late copy of a deletion deleted a later stream](stale-delete.md)
- [Dead keys were never given back](dead-keys.md)
- [A few wrong clocks made good readings late](future-notes.md)
- [Derived streams kept the wrong lateness](lateness-of-derived-streams.md)
- [New terms waited for all of `ahead`](terms-waited-for-ahead.md)

## Held seconds

- [The rest of the outages that spread](losses-of-a-whole-fleet.md)
- [A hold reloaded a median's window](a-copy-of-the-window.md)
- [A new home's row lacked readings after a split in a hold](newcomer-after-a-split.md)
- [`keys: silent` broke a short ceiling while a partition was down](ceiling-with-a-lost-partition.md)
- [A backlog that outgrew the heap was lost unless it came oldest first](backlog-past-the-heap.md)
- [Backlogs that `outage` did not save](backlogs-that-are-not-held.md)
- [A full hold refuses its oldest second once its room shrinks](full-hold-whose-room-shrinks.md)
- [The end of a long hold froze the workers](long-hold-of-small-seconds.md)
- [`outage` that was declared at going live held nothing](outage-declared-at-going-live.md)
- [`outage` held nothing in its first seconds](outage-just-added.md)
- [Spills that came back early took the room of an older backlog](recalled-spills-fill-the-room.md)
- [A resend cost more the longer a second was held](resends-into-a-held-second.md)
- [A silence within a minute of a lull was not held](silence-after-a-lull.md)
- [A silence that began just before a split's handover was not held](silence-at-a-split.md)
- [A hold at a split's handover stopped a task that may withhold rows](split-in-a-hold.md)
- [Readings that are turned away unread](unread-readings.md)
- [Splits that meet a hold under `keys: silent`](two-splits-in-a-hold.md)
- [The first homes of an outage lost their backlog](first-homes-of-an-outage.md)
- [What holds still guess](holds-that-guess.md)
- [An outage that spreads was never held](outage-that-spreads.md)
- [A second outage was not held](second-outage.md)
- [A silence that began within a second](silence-within-a-second.md)
- [Healthy slow homes were withheld](slow-homes-in-doubt.md)
- [A later controller blamed the meters](a-later-controller-and-a-hold.md)
- [Coverage took no rows for unknown rows](coverage-of-homes-with-no-rows.md)
- [Backlogs that early closes refused](homes-that-resume-in-an-outage.md)
- [The end of a backlog was refused after a pause](a-backlog-in-two-parts.md)
- [A new home lost one second of its backlog](a-new-home-at-an-early-close.md)
- [A small outage was not held in a fleet's first minute](young-fleet-that-lost-a-second.md)
- [A home that had been written off lost its next backlog](homes-that-were-written-off.md)
- [A split took one text key for another](keys-that-route-alike.md)
- [One lost batch stops exact results](one-lost-batch.md)
- [More silent keys made a second less short](unproven-keys-hid-proven-ones.md)
- [As a hold ended, `coverage` forgot the silent homes](coverage-as-a-hold-ends.md)
- [One large home's outage was not held](one-large-home.md)
- [A writer whose room was full overestimated its lag](a-full-room-passed-for-lag.md)
- [A hold for a late batch blamed a few keys](a-hold-blamed-the-wrong-keys.md)
- [One quiet thread turned stalls of 0.7 s into results 21 s late](a-quiet-thread-held-results.md)
- [A warm writer that was short of CPU gave no notice](a-starved-writer-gave-no-notice.md)
- [A full MQTT or binary port holds no second](full-ports-hold-no-second.md)
- [A hold tripled the cost of a reading](held-seconds-tripled-ingest.md)
- [A writer's notices waited behind its large send](notices-behind-a-large-send.md)
- [After a kill, notices never went to the one good node](notices-that-missed-the-good-node.md)
- [Repeated stalls stopped every close](repeated-stalls-stopped-every-close.md)
- [A sender that had left was enrolled again](sender-that-left-was-enrolled-again.md)
- [Senders counted as definitions](senders-counted-as-definitions.md)

## Queries and labels

- [An early answer said "exact" where the query fails](early-answers-and-failures.md)
- [Estimates stopped far past the last close](estimates-far-ahead.md)
- [One task's exception halted every node](exceptions-in-a-task.md)
- [A result's failure, count and coverage belong in its header](failures-in-the-header.md)
- [Divisions that failed a query which left them out](failures-that-were-left-out.md)
- [A held median was put down to a slow commit](held-median-blamed-on-a-commit.md)
- [A later task could not use history if it shared its counts](history-behind-shared-counts.md)
- [A large `LIMIT` became several times slower](large-limits.md)
- [A result that committed 12 s late was labelled on time](late-commits.md)
- [A list of 1,000 ids stalled every node](long-in-lists.md)
- [Labels that blamed the wrong thing](misleading-causes.md)
- [A plan was stored against another stream of the same name](stale-plan.md)
- [Tasks that share a window, and results that are made late](tasks-that-share-a-window.md)
- [An owner answered for a window that it had not counted](window-that-starts-too-late.md)
- [A window over a task waited for labels that had expired](labels-that-had-expired.md)
- [A COUNT(*) of zero](a-count-of-zero.md)
- [A task and its namesake](a-task-and-its-namesake.md)
- [A reader overstated its coverage](coverage-of-a-reader.md)
- [Homes with no known rows counted as nothing](coverage-of-unknown-rows.md)
- [An exact task gave approximate results](exact-reader-of-approximate-history.md)
- [Filters that print alike](filters-that-print-alike.md)
- [Joins that double](joins-that-double.md)
- [Partial sums that wrapped](partial-sums-that-wrapped.md)
- [The rows of an unread INTEGRAL](rows-of-an-unread-integral.md)
- [The type of a joined key](the-type-of-a-joined-key.md)
- [A join to an unstarted table kept all history](unstarted-table-keeps-history.md)
- [The crashes and stops that 0.4.0 keeps](stops-that-stay.md)
- [`globals` was empty after a further join](globals-after-a-join.md)
- [A new join skipped a window despite `retain`](new-join-skipped-a-window.md)
- [A mapping's `set` saved `1.10` as `1.1`](constants-as-written.md)
- [A task's own `window_time` was lost to its readers](own-column-named-window-time.md)
- [A task that shared a step skipped retained readings](shared-steps-and-history.md)
- [An aggregate that nothing read failed a join](unread-aggregates-of-joins.md)
- [A new stream hid a task that was being read](stream-that-hid-a-task.md)
- [`COUNT(*) / 60.` was truncated](number-with-a-trailing-point.md)
- [A revision that failed at every result replaced a working query](a-failing-revision-took-over.md)
- [A reader's `from` delayed the task that it read](a-from-that-delayed-its-input.md)
- [Changing a price as the example advised repriced the days before](a-price-change-repriced-the-month.md)
- [An alert outlived its gap](an-alert-outlived-its-gap.md)
- [A column turned into the constant 1](blanks-that-moved.md)
- [A local day that was joined to its median got a home's id for it](global-of-a-folded-day.md)
- [Only a task's newest revision was checked](only-the-newest-revision-was-checked.md)
- [Readers of a task were bounded by the stream that they ran beside](origin-of-a-moved-task.md)
- [A joined monthly bill skipped a month](readers-began-at-the-second-result.md)
- [A query of a thousand characters ended its node, or blocked the operator's calls](short-queries-that-stand-for-vast-ones.md)
- [Wrong plans of 0.4.0](wrong-plans-of-0.4.0.md)

## Subscribers

- [An alert never cleared under `empty=skip`](alert-that-never-cleared.md)
- [A subscriber to changes waited for ever beside one that skipped](changes-beside-a-skipper.md)
- [Readers of history delayed live subscribers](history-readers-delay-live-ones.md)
- [A Java subscriber never gave up on a result that no node had room for](never-giving-up.md)
- [A dead spare ended a subscriber that paused](paused-subscribers.md)
- [A subscriber did not know where it was](resuming-subscriptions.md)
- [`empty=skip` left out results that had rows](skipped-rows.md)
- [A slow spare connection ended a subscription that was up to date](slow-spare-connection.md)
- [A subscriber waited without end for results that were decided](stalled-subscriptions.md)
- [A huge step repeated a result](step-past-the-end-of-time.md)
- [A subscriber went on with another task of the same name](subscribers-and-tasks.md)
- [Behind a proxy, a node's death ended a subscription as if it were complete](subscription-ended-by-a-proxy.md)
- [One `top` call ended a task's other subscribers](top-ends-others.md)
- [A subscriber skipped the result that removed its last rows](skipped-all-clear.md)
- [`--step` gave nothing](steps-between-slides.md)
- [`surety results --rows changes` printed whole lines unmarked](unmarked-whole-lines.md)
- [`results --until` in the past printed nothing](until-with-no-from.md)
- [A task's export and the SQL port drop the doubt of results with no rows](results-with-no-rows-lose-their-doubt.md)
- [A revision moved rows between shares](rows-that-changed-shares.md)

## The Java writer and other calls

- [Slow callbacks let a writer fill the heap](callbacks-that-fall-behind.md)
- [The Java client held six times its bound, and hung when its reader ran out of heap](client-memory.md)
- [A very long wait overflowed in the Java client](endless-waits-in-the-client.md)
- [`flush` hid a failed send](flush-and-failures.md)
- [An idle writer was stranded when the nodes were replaced](idle-writers.md)
- [A large send waited for as long as another thread kept sending](large-send-on-a-shared-writer.md)
- [A writer's route after going back](route-of-another-history.md)
- [ClusterApi waited for ever in the middle of a reply](silent-mid-reply.md)
- [A writer stayed with two nodes that were cut off](writer-trapped-in-a-minority.md)
- [A writer saved into another cluster](writers-and-clusters.md)
- [Tickets for calls that hash alike](tickets-for-calls-that-hash-alike.md)
- [A sender needed the admin token for a ticket](tickets-for-senders.md)
- [`flush` and `close` hid a send that had already failed](flush-after-a-failure.md)
- [One old row failed a whole send after any resend](old-row-after-a-resend.md)
- [An expired ticket was told to come again for ever](expired-ticket.md)
- [A ticketed `close` acted twice](close-that-sealed-twice.md)
- [A clock's call was refused when it was repeated after going live](clock-call-after-going-live.md)
- [Home 17's token read the bill of site 17](a-key-of-another-stream.md)
- [After a 429 that saved rows, the Java writer called them `late`](late-after-a-429-that-saved.md)
- [A query went on in a later stream of the same name](query-went-on-in-a-later-stream.md)
- [A manifest that left out `remember` deleted saved readings](remember-that-was-left-out.md)
- [A key's token saw other homes once a revision had expired](rows-that-outlast-their-key.md)

## Files and replays

- [A broken item hid the rest of its array](json-array-tail.md)
- [Five ways in which a file was misread in silence](misread-files.md)
- [The repeated hour, where no time turns back](repeated-hour-without-a-turn.md)
- [A key with U+FFFD was refused in text](replacement-character.md)
- [An interrupted replay refused for good to resume](replay-cut-too-far.md)
- [A resumed replay called saved rows `late`](resumed-replays.md)
- [A replay sorts first](sorted-replay.md)
- [A stray quote held up a pipe](stray-quote-in-a-pipe.md)
- [A stray quote costs one row](stray-quotes.md)
- [An address, an old summer time, and thousands between tabs](three-more-misread-files.md)
- [A row with a field too many was saved shifted](a-field-too-many.md)
- [`--auto-sequence` dropped the rows of a one-line array](auto-sequence-in-arrays.md)
- [A CSV with commas read `1.500` as 1.5 beside `"700,5"`](decimal-commas-among-commas.md)
- [A failed load of a table undid a later change](failed-table-loads.md)
- [A damaged gzip file left wrong values](gzip-is-checked-first.md)
- [Indented JSON objects after `}{` got no verdict](json-objects-that-touch.md)
- [A pipe's last refusals were never reported](refusals-of-a-quiet-pipe.md)
- [A file of refused rows settled a doubtful number](refused-rows-keep-doubts.md)
- [A table's file of refused rows deleted keys](refused-rows-read-back.md)
- [A replay shut out the rows that it said to load again](replays-and-gaps.md)
- [A replay put the clock past the wall](replays-and-the-present.md)
- [A table's rows from a slow pipe were all late](slow-pipes-into-tables.md)
- [A table's file lost its times](times-under-another-name.md)
- [A gzipped table got too little time to load](gzipped-tables-lead.md)
- [A live gzipped pipe held its rows back](live-gzip-held-its-rows.md)
- [`ingest` advised an option that then refused the file](advice-to-replay.md)
- [A database's null was saved as text](exported-nulls.md)
- [A comma in a text hid the separator](separator-beside-an-appended-column.md)
- [Text in CSV became a formula, and `\N` did not load again](csv-text-became-a-formula.md)
- [A task's export failed once a result had expired, and waited for the future in silence](export-of-expired-or-future-results.md)
- [Exports shared a temporary file, and opened private ones](exports-shared-a-temporary-file.md)
- [A first load reported most of its rows as duplicates](first-load-reported-duplicates.md)
- [A pipe's last line may be cut short, and nothing said so](pipe-cut-within-its-last-line.md)
- [A pipe gave up its backlog for one wrong clock, or before its first byte](pipe-gave-up-its-backlog.md)
- [The sink and a pipe declared by the lateness that they started with](relays-declared-by-an-old-lateness.md)
- [A replay closed a month of which it had one hour](replay-closed-the-next-month.md)

## MQTT

- [A message that was kept as refused counted](kept-message-that-counted.md)
- [An array's item was not read, and one bad value refused a whole message](array-items-and-flawed-json.md)
- [Readings stamped on arrival were refused as late](arrival-is-late.md)
- [A resent message with no time counted twice](arrival-resends.md)
- [The example bridge dropped readings](bridge-drops.md)
- [One token could take another's client id](client-id-takeover.md)
- [Damaged JSON passed by its mapping, and a wrong value was saved](damaged-json-read-another-way.md)
- [A device that knew only RSA could not connect, and nothing said why](devices-that-know-only-rsa.md)
- [The read token could read any device's messages](kept-payloads.md)
- [One client could block every device for a day](kept-space-full.md)
- [Kept messages could be skipped or deleted unread](kept-times.md)
- [Four messages that mappings misread](mapped-payloads.md)
- [An array of objects was not read if a member's name was digits](member-named-by-digits.md)
- [A reading on a mistyped topic gave way to statuses](mistyped-topics.md)
- [A mixed MQTT message lost its unmapped readings](mixed-messages.md)
- [A resend overtook its message, and both counted](overtaken-message.md)
- [A device that connected again at once lost its QoS 0 readings](replaced-before-it-was-read.md)
- [Resends counted twice if packet ids had gaps](scattered-packet-ids.md)
- [Streams that shared a topic disturbed each other](shared-topics.md)
- [MQTT messages were read by an old mapping](stale-mapping.md)
- [A new reading was taken for a resend](stale-packet-ids.md)
- [A mapping's star acknowledged readings and dropped them](star-that-dropped-readings.md)
- [A status that is not JSON was refused as a stream's message](statuses-that-are-not-json.md)
- [Two readings were given one millisecond](taken-stamps.md)
- [A key's readings were dated out of order](arrival-order.md)
- [What arrival times still get wrong](arrival-still-open.md)
- [The example bridge replayed retained messages, and stayed with a silent node](example-bridge.md)
- [MQTT refusals that were cut short, hidden or told too widely](mqtt-refusals-untold.md)
- [Old devices were refused once a mapping named an appended column](old-devices-and-csv-mappings.md)
- [A node that woke saved messages again, and dropped others](paused-mqtt-node.md)
- [A PUBREL and a resend passed each other](release-and-resend.md)
- [A resend counted twice after a change of mapping or token](resend-under-another-mapping.md)
- [MQTT sessions were full at 42% of their stated room](sessions-full-early.md)
- [A session that its client had ended swallowed a reading](sessions-that-did-not-end.md)
- [MQTT refused local times while the hour repeated](devices-in-the-repeated-hour.md)
- [The last devices of a lost node](devices-of-a-lost-node.md)
- [A new reading at QoS 1 was taken for a resend](new-pulse-at-qos-1.md)
- [A resend after `remember` was late, and might have counted](resend-after-remember.md)
- [A resend under a new token counted twice](resend-under-a-new-token.md)
- [The record called saved readings `late`](saved-readings-counted-as-late.md)
- [A session that had gone back swallowed a new reading](sessions-that-went-back.md)
- [A session of 0.3.0 was lost at the next change of token](upgraded-session-and-a-new-token.md)
- [A clean start with a token took two of the map's places](clean-start-took-two-places.md)
- [Moving one directory doubled the messages in flight](one-moved-directory.md)
- [An MQTT message that is kept as `future` can count after all](kept-mqtt-refusal-counts.md)
- [MQTT uploads that overlap are dropped, or starve each other](mqtt-uploads-that-overlap.md)

## Kafka

- [The Kafka sink read aborted transactions](aborted-records.md)
- [A dead letter that was too large was dropped](dead-letter-lost.md)
- [Dead letters for readings in the future](future-dead-letters.md)
- [Dead letters made on-time readings late](letters-hold-up-readings.md)
- [The Kafka sink committed records that it never had](sink-offsets.md)
- [Three things that stopped the Kafka sink](sink-stops.md)
- [A Kafka source died if the query failed at its first slide](source-that-starts-at-a-failing-slide.md)
- [The Kafka sink trusted four habits of Connect](what-connect-does-unasked.md)
- [A source by row assumed what its topic held](rows-assumed-their-topic.md)
- [Records by row repeated a field's name](rows-repeated-a-name.md)
- [A binary record's null could be saved as its default](sink-binary-defaults.md)
- [The sink saved wrapped numbers, and dates on the wrong day](sink-converted-values.md)
- [A record that lost its value passed for a tombstone](sink-false-tombstones.md)
- [The sink saved only a record's first line](sink-lost-lines.md)
- [The source skipped results before its first record](source-first-offset.md)
- [A tombstone deleted another row, or none](tombstone-keys.md)
- [Connect's own dead letters expired at once, and its commit could stall](connects-own-letters.md)
- [A source by row failed at a restart, though it had missed nothing](rows-keys-in-offsets.md)
- [The sink guessed which converter had read a record](sink-guessed-its-converter.md)
- [A tombstone and its rows took effect in the wrong order](tombstone-order.md)
- [The sink refused good readings for a field that the stream ignores](sink-ignored-fields.md)
- [The sink took binary Avro for JSON](sink-took-avro-for-json.md)
- [A transform ignored the setting for nulls, and a default was saved](transform-that-ignores-nulls.md)
- [The sink converted a record again without its headers](sink-reran-without-headers.md)
- [The sink threw away what another maker's converter made](sink-bypassed-converters.md)
- [The sink saved a default that no longer looked like one](sink-saved-changed-defaults.md)
- [The sink saved values that it had failed to check](sink-trials-ran-out.md)
- [The Kafka sink saved another last digit than was sent](sink-changed-a-last-digit.md)
- [The Kafka sink declared past records that it could not yet see](sink-declared-past-a-new-partition.md)

## Networks, disks and processes

- [Results stopped in a bridge cut](bridge-cut-stalls.md)
- [A large value could not be read in a bridge cut](large-values-in-a-bridge-cut.md)
- [Noticing a lost call](lost-calls.md)
- [A burst of open files could halt a node](burst-of-files.md)
- [The status blamed the disk of a node that was only busy](busy-taken-for-a-stuck-disk.md)
- [Copies that counted as safe, and were not](copies-that-were-not-safe.md)
- [After a failed force](failed-forces.md)
- [With low disks, refusals depended on who led](low-disks-and-leaders.md)
- [One nearly full disk stopped a third of a stream](nearly-full-disk.md)
- [Nodes at new addresses never found each other](new-addresses.md)
- [Two processes with one id both voted](one-process-an-id.md)
- [A loop's steps could overtake each other](steps-out-of-order.md)
- [A node whose log was stuck answered nothing](stuck-log.md)
- [MicroRaft only logged its handlers' exceptions](swallowed-raft-failures.md)
- [Two runs of `init` formed two clusters](two-founders.md)
- [An unreadable sector in a snapshot stopped a start](unreadable-files.md)
- [Cold nodes waited for a paused one, for what they had themselves](cold-nodes-passed-themselves-over.md)
- [No node started without `posix_fadvise`](missing-fadvise.md)
- [On low disks a task that regroups stopped](regrouping-on-low-disks.md)
- [A task that read another filled every disk](steps-that-fill-the-disk.md)
- [A replica led before it had its history](a-replica-led-before-it-was-whole.md)
- [A node no longer started once it had an AOT cache](aot-cache-beside-other-options.md)
- [Expired readings kept small disks low](expired-files-kept-disks-low.md)
- [A revision, a new task or a replay made `/health` 503 at every node](health-failed-at-every-node.md)
- [A rollout stopped a second pod while one was down](kubernetes-stopped-a-second-pod.md)
- [Nodes that restarted at each other's addresses never met again](nodes-at-each-others-addresses.md)

## Old and empty disks

- [A new stream kept a cleanly stopped node out](group-newer-than-a-clean-stop.md)
- [A backup of a history that was given up](abandoned-history.md)
- [Three empty replicas founded their group again](empty-replicas.md)
- [A node that missed 16 starts was taken for one from another history](eras-ordered-by-one-clock.md)
- [Restored feeds were believed past their logs](feeds-ahead-of-logs.md)
- [After one wrong clock, a later backup was let in](later-backup-after-a-wrong-clock.md)
- [Empty range owners moved the safe mark past their real disks](marks-on-empty-disks.md)
- [Control nodes on old copies had intact disks swept](old-controllers-sweep.md)
- [A very old disk was taken for a later one](older-than-every-era.md)
- [A restored cluster gave out ids again](restored-ids.md)
- [Retired machines formed a second cluster](retired-controllers.md)
- [Tasks never yielded after a rolling backup was restored](rolling-backups.md)
- [Two empty replicas elected a stale third](two-empty-one-stale.md)
- [A restarted replica parted from the others](replicas-that-part.md)
- [Open bugs where two histories look alike, and some where they do not](what-disks-cannot-tell.md)
- [A replica with other spills called its readings lost](parted-replica-as-leader.md)
- [A restart put the next day in doubt](a-restart-doubted-the-next-day.md)
- [Two damaged logs lost readings, with no label](damaged-logs-passed-for-torn.md)
- [One control node's broken seal was missed](one-broken-seal-was-missed.md)
- [A short stop left no doubt in a sparse stream](short-stop-left-no-doubt.md)

## Moves and removals

- [Lost seconds had a `gap` only if some task had counted them](gap-from-lost-logs.md)
- [A task that began afresh skipped results whose readings were retained](fresh-start-skipped-results.md)
- [A removal that failed had still banned the node](failed-remove.md)
- [A move to a node whose disk hangs was never given up](hung-disk-moves.md)
- [The limits of a cluster ignored zones](limits-and-zones.md)
- [A move that the last control node missed](move-that-the-third-missed.md)
- [Two moves that never ended](moves-that-never-end.md)
- [A refused removal lost a stream, and one that was made was denied](refused-remove.md)
- [Three waits for something that could not come](replicas-that-were-never-ready.md)
- [`cluster up` never resumed after a removal](resuming-after-remove.md)
- [A stop of all nodes just after a removal lost rows and counts](stop-just-after-a-removal.md)
- [`status --wait` overlooked a drained node that had stopped](stopped-drained-node.md)
- [Removing two lost nodes stopped a stream for good](stranded-by-remove.md)
- [A new cluster's control nodes ignored zones](founders-and-zones.md)
- [A join flipped between two versions of its table](join-with-two-tables.md)
- [After a removal, a reader called approximate values exact](reader-ahead-of-the-control-log.md)
- [`remove` named no loss, and readings were lost](remove-hid-its-loss.md)
- [The steps for two lost machines left a stream stuck](stuck-after-a-removal.md)
- [On three nodes, lost seconds had no `gap`](gap-with-no-witness.md)
- [A join hung after two control nodes were lost](join-stuck-after-control-loss.md)
- [A join has no `gap` over its table's lost seconds (open)](lost-seconds-of-a-table.md)
- [A removal after a split tried to delete healthy tasks](removal-after-a-split.md)
- [A rewound partition kept one replica](rewound-partition-had-one-replica.md)
- [A manual clock went back behind its partition](clock-behind-its-partition.md)
- [A planned removal deleted healthy tasks](planned-removal-deleted-tasks.md)
- [A result that was decided again as complete lacked rows](rows-of-a-lost-decision.md)
- [After two lost machines, false rows stayed for good](rows-that-were-made-again.md)
- [One empty disk gave false gaps, long after a removal](false-gap-after-a-removal.md)
- [A second lagging survivor's lost seconds had no `gap`](second-lagging-survivor.md)
- [A join went on without its table's lost change, and said nothing](table-in-doubt.md)
- [A node halted though no decision was lost](halt-after-a-forced-removal.md)
- [The order of an operator's steps decided whether a loss was labelled](labels-in-every-order.md)
- [Two recoveries from two lost machines never ended](old-survivor.md)
- [A table under a manual clock lost a change, and was never in doubt](a-manual-tables-lost-change-had-no-doubt.md)
- [Labels whose end is taken from the state that was lost](labels-that-end-by-a-lost-state.md)
- [Readings that were lost with a filling copy had no gap](lost-filling-copy-had-no-gap.md)

## Overload

- [Leaders resigned in turn around one overloaded voter](leaders-around-a-needed-voter.md)
- [A stalled node was excused as overloaded](heir-that-never-worked.md)
- [A cold start gets on-time readings refused](cold-start-and-many-partitions.md)
- [Many low priorities made a high one late](low-priorities-crowd-out-a-high-one.md)
- [Nodes added in an overload got readings refused](nodes-added-in-an-overload.md)
- [Relief handed work to a replica that was loading](relief-that-hurt.md)
- [Past capacity, saving fell to nothing](saving-past-capacity.md)
- [A task that fitted again stayed on its fallback](stuck-on-the-fallback.md)
- [`apply` accepted more partitions than the cores could keep up](too-many-partitions.md)
- [One stream's waiting bodies got another's readings refused](waiting-bodies.md)
- [A lower priority kept a replica that a higher one had given up](a-lower-priority-that-stood-in.md)

## The heap

- [A large second between two steps ran a node out of heap](large-seconds-between-steps.md)
- [Keeping a flood within the heap](heap-limits.md)
- [A year of backfill filled every heap](indexes-on-the-heap.md)
- [Two limits that were not limits](ports-and-replies.md)
- [A newcomer with a small heap throttles a healthy stream](small-newcomer.md)
- [Snapshots and moves took heap without asking](snapshots-in-a-full-heap.md)
- [Many thin open seconds filled the heap](sparse-open-seconds.md)
- [A split in a full heap ended nodes](split-in-a-full-heap.md)
- [Two slips in asking for operators' heap](stopped-for-good.md)
- [A stopped merge left the status at 200](stopped-merges.md)
- [A stopped task filled the disks, and took every node from its load balancer](stopped-tasks-and-disks.md)
- [With the controller short of heap, a stuck task still stopped those that share its window](stuck-task-on-a-short-heap.md)
- [Many readers of large results still ended a node](uncharged-lines.md)
- [Loans of `max_rate` filled the heap](uncharged-loans.md)
- [The counts of open seconds were not charged](uncharged-open-counts.md)
- [One subscriber to a large result ended a node](views-ask-first.md)
- [Manifests within the stated limits ended nodes](what-a-cluster-can-hold.md)
- [A broadcast join ran every node out of heap](broadcast-table-heap.md)
- [A stopped task's keys stopped a task of higher priority](derived-keys-heap.md)
- [An import's 4,000,001st key halted every node](imports-past-the-key-limit.md)
- [A small replica that catches up can pass its budget](small-replica-replay.md)
- [Three splits on a full heap ended a node](splits-that-do-not-fit.md)
- [Reading a wide task ran every node out of heap](wide-input-of-a-task.md)
- [A node that came back with less heap still ran out of it](one-heap-for-all-that-catch-up.md)
- [The dry run left out the heap of an index](the-heap-of-an-index.md)
- [After a clean stop, nodes ran out of heap at every start](peaks-that-never-met.md)
- [A query that lacked heap never ended, or ended nodes](queries-that-did-not-fit.md)

## Upgrades

- [Upgrading clusters that have the faults of 0.3.0](leftovers-of-0.3.0.md)
- [A backfill by the last release left the gap before going live unheld](backfill-across-the-upgrade.md)
- [The upgrade counted every retained result again](counted-again-at-the-upgrade.md)
- [A slide that a release had failed has a result after the upgrade](failed-slide-served-after-the-upgrade.md)
- [Every release had one version](one-version-for-every-release.md)
- [A padded key's resend counted twice across the upgrade](padded-keys-across-the-upgrade.md)
- [Mending a stored plan](stored-plans.md)
- [A task from the first release failed where a step of a sum overflowed](stored-sums.md)
- [A task from the first release kept its order of ties](stored-ties.md)
- [After an upgrade, one old disk kept the cluster down](undated-identities.md)
- [Slide logs gained cuts with no new version](unversioned-cuts.md)
- [An upgrade as a split began left every node at 503](upgrade-as-a-split-begins.md)
- [Wrong plans of 0.3.0](wrong-plans-of-0.3.0.md)
- [The first release's plans still fail near 2^63](first-plans-at-the-lowest-number.md)
- [Wrong rows of 0.3.0 stayed in their readers' windows](wrong-rows-in-a-window.md)
- [An odd leader acknowledged batches that only it applied](odd-leader-after-an-upgrade.md)

## Commands, the record and the dashboard

- [The record lost an absent node's refusals when their stream was deleted](refusals-of-a-deleted-stream.md)
- [Three commands that misled](command-line-truth.md)
- [The dashboard showed a deleted task under a new one's name](dashboard-and-reused-names.md)
- [A dashboard that outlives its node](dashboard-failover.md)
- [`init --secrets` could not be run again after Ctrl-C](interrupted-secrets.md)
- [The record lost a dying node's refusals, and a deleted task's last results](last-counts.md)
- [A command lost output to a non-blocking pipe, and exited with 0](non-blocking-output.md)
- [Any user could read a data directory](private-data-directory.md)
- [An old disk had refusals counted twice](refusals-counted-twice.md)
- [CSV results dropped the gap](csv-without-gap.md)
- [The dashboard hid trouble, or showed the wrong task](dashboard-that-hid-trouble.md)
- [A stopped task was `running`, and blamed a value range](what-a-task-waits-for.md)
- [YAML aliases](yaml-aliases.md)
- [`surety generate` refused a stream with an appended column](generate-after-an-appended-column.md)
- [One late result paged for a day](one-late-result-paged.md)
- [A second certificate could bring a revoked token back](revoked-token-came-back.md)
- [Commands depended on their first node](commands-waited-for-their-first-node.md)
- [The dashboard showed a revoked token's rows to the next token](dashboard-kept-a-revoked-tokens-rows.md)

## Backups and restores

- [A gap ended before the lost readings did](gap-and-ahead.md)
- [A join had no gap, or a false one](gaps-of-joins.md)
- [A restored reader had rows of a result that was decided again](reader-ahead-of-its-backup.md)
- [A restore revived a task that was stopped for its plan](restore-revived-a-wrong-plan.md)
- [Salvage refused copies from after a split](salvage-after-a-split.md)
- [Salvage left holes that another copy could fill](salvage-fills-holes.md)
- [The command line of 0.3.0 restored a newer backup wrongly](restore-by-an-old-command.md)
- [Salvaging sound replicas counted readings under other keys](salvage-of-replicas-that-differ.md)
- [A waiting backup stopped every manual clock](backup-that-stopped-clocks.md)
- [A gap ended too soon once `ahead` had been shortened](gap-after-a-shorter-ahead.md)
- [After a restore, a join goes on without its table's lost changes](doubt-after-a-restore.md)
- [A restore ends every hold](a-restore-ends-every-hold.md)
- [Old tickets act after a restore or a removal](old-tickets-after-a-loss.md)

## The SQL port

- [Hours merged when the clocks changed](sql-clock-changes.md)
- [A rewritten SQL query changed its constants' types](sql-constants-lost-their-types.md)
- [The SQL port rounded decimals where they met](sql-decimals-that-meet.md)
- [Queries reached into expired results with no error](sql-expired-ranges.md)
- [Dividing by a parameter truncated](sql-parameter-types.md)
- [Statements and scans outlived their task](sql-replaced-tasks.md)
- [More silent differences from PostgreSQL](sql-against-postgresql.md)
- [Common clients could not connect](sql-common-clients.md)
- [SQL logins hung or failed for good](sql-logins-that-hung.md)
- [Queries of retained results were told that they had expired](sql-ranges-that-were-refused.md)
- [Answers that were sent kept their room](sql-sent-answers.md)
- [Repairs that broke queries which 0.3.0 answered](repairs-that-broke-queries.md)
- [A ranked row reached expired results, and a time as text was refused](sql-ranked-rows.md)
- [Floats, arrays, JSON and series differed from PostgreSQL's](sql-values-as-text.md)
- [The port's repairs broke series, decays and groups of newest rows](sql-repairs-that-broke-queries.md)
- [Frames, joins and groups reached expired results with no error](sql-frames-joins-and-groups.md)
- [The SQL port hid tasks that differ in case, and kept a dropped scan's line](sql-namesakes-and-dropped-scans.md)
- [Reals, sums and constants differed from PostgreSQL's](sql-reals-sums-and-constants.md)
- [char(n) had no padding, and a pattern took its first alternative](sql-padding-and-longest-words.md)
- [Rows that were counted back reached expired results with no error](sql-rows-counted-back.md)
- [More answers of the SQL port differ from PostgreSQL's](sql-port-differs-with-no-error.md)
- [The SQL port gives part of an open day as the whole day](sql-port-gives-an-open-day-as-whole.md)
- [Tasks and the SQL port have different zone rules](tasks-and-sql-port-have-different-zone-rules.md)

## Checks and costs of fixes

- [A check wanted a full second held](a-thin-second-that-was-full.md)
- [One value was rounded two ways in one query](repairs-that-missed-places.md)
- [Causes that could fail CI now and then](steadier-ci.md)
- [What the first fixes cost, and what was left out](first-fixes-of-0.3.md)
- [What the later fixes cost](second-fixes-of-0.3.md)
- [What the last fixes cost](third-fixes-of-0.3.md)
- [The delays of large runs, scaled down](delays-at-scale-traced.md)
- [What tests of the last fixes found](last-fixes-tested.md)

## Webhooks

- [A changed webhook's old delivery came after its new one](webhook-changes-in-order.md)
- [A webhook left out changed globals](webhook-globals.md)
- [A webhook's header lost its accents](webhook-header-accents.md)
- [Webhooks stalled on ordinary receivers](webhook-http-client.md)
- [Slow receivers ran a node out of heap](webhooks-kept-their-lines.md)
- [A webhook stayed with a node that reached only the controller](webhook-cut-off.md)
- [Webhooks and sources crawled through empty and failed results](webhook-leaps.md)
- [The new HTTP client refused replies that the old one took](webhook-odd-replies.md)
- [A webhook's generation fell after going back to copies](webhook-generation-went-back.md)
- [A reply that was longer than it said stalled a webhook](webhook-reply-too-long.md)
