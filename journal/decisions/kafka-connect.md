# Kafka Connect: when to commit, and what a record is

## The problem

Readings were to come from Kafka with none lost, and results to go to Kafka once each. Connect supplies the consumers, offsets and
transactions, so the work was to find where its defaults break those two promises. Most of that came from reading `connect-runtime` 4.4.0.

| what Connect does | what follows | what the plugins do |
| --- | --- | --- |
| With no dead-letter topic or error log, a sink has no reporter. With `errors.tolerance=none`, the first report ends the task. | One late reading stops the task, and stops it again at each restart. Everything behind it turns late. | The connector is refused until both are set. |
| It waits before a commit only for reports that were not yet done when they were made. | A dead letter that the producer rejects at once, as too large, is committed past. | The sink waits for each report itself. |
| An exception from `preCommit` rewinds the consumer, and the task goes on. | A deleted stream would be retried for ever. | The failure is kept, and thrown by the next `put`. |
| On an idle topic, `put` is next called at the commit, 60 s later. | Refusals, and a wrong stream name, would show a minute late. | `context.timeout` asks for a call in 100 ms while anything is open. |
| With the default transaction boundary, a task that is stopped while it retries a send commits what it has sent. | Half of a result is committed. | The source sets its own boundaries, and insists on that setting. |
| `exactly.once.support` defaults to `requested`. | A worker with no transactions repeats results and says nothing. | The setting must be given, either way. |

The second and fifth were read in the source, and not provoked on a real worker. The first design was to let the task fail on a refusal that had
nowhere to go. That is loud, but under a wall clock it turns one bad reading into the loss of all that follow, so the check moved to validation.

## Waiting in put, or a backlog

A sink that returns from `put` only with its verdicts needs no bookkeeping: Connect's own offsets are then right. But a `put` holds 500 records,
and a verdict takes a round trip and two disks.

One task read 6 million JSON records of one reading each from one partition, into three local nodes, with Connect's defaults. Broker, worker and nodes
shared seven cores of an AMD EPYC that was busy with other work (load 25 to 55 on 32 cores), so the spread is wide.

| sink | records a second | worker's CPU a record |
| --- | --- | --- |
| waits in `put` (`1f95033`) | 31,000, 46,000, 57,000 | 7.8 to 13.6 µs |
| **a backlog of 32 MiB** | 210,000 to 284,000 in seven runs | 4.1 to 5.3 µs |

The first measurement of the waiting sink gave the same speed as the other. The edit had not applied, and those three runs are among the seven.

With the backlog, the task's one thread is the limit. A profile gave 66% of the worker's samples to reading the text and about 20% to Connect's consumer and
converters. 16% goes on setting up a reader for each record, and more on growing it. Sharing a reader among records was not built: two tasks
should pass Voltline's 400,000 a second, and a reader for each record keeps a broken one from touching its neighbours.

With all three nodes stopped for 15 s under that load, the worker's live heap was 60 MB, and the task went on afterwards.

## Reading values

The client's `Rows.add` takes Java values, so the sink would have needed its own rules for time units, zones and rounding. It turns every value into text
instead, and calls the reader that HTTP and MQTT use. That reader is in `server`, so the plugin carries that jar without its dependencies.
A module of its own would be cleaner; the package was being rewritten at the time.

## A result of 60,000 rows

Such a result is about 2 MB, and Kafka's default limit is 1 MB. Only the last of these was built.

| a record is | why not |
| --- | --- |
| a result | It works in a trial and fails on the real fleet, until producer, topic and consumers are all given higher limits. |
| a row | 60,000 records a second, each with a label ten times its size. An empty result needs a marker, and a consumer cannot tell when it has all the rows. |
| **up to 500,000 bytes of rows, with the whole label** | Chosen. A small result is the HTTP line with three more fields. |

Resuming in the middle of a result was rejected: nodes may give rows in any order, so part 3 from one node need not follow part 2 from another.
The offset therefore moves only with the last part. Rows are sliced from the line's bytes, since a tree of JSON values could round a decimal.

A slide at which the query fails ends a subscription. Failing the connector there would stop it for good, so that slide gets an error record. Its
`window_end` is taken from the error's text, which the kill test pins.

## The kill test

Under a wall clock a killed broker makes readings late, and then almost any outcome is allowed. So the test uses a manual clock, and closes each
second the moment that the sink's committed offsets pass it. An early commit then shows as a wrong sum for some home.

It passed at its first run: 155 results of 60,000 rows through 12 kills, and 621 dead letters for 620 bad records. Two broken plugins showed that it can fail.

| break | caught |
| --- | --- |
| The sink commits what it has read. | Only after two nodes and then the worker were killed. Six single kills before that did not show it. |
| The source's offset does not move past a result. | At the first kill of the worker, as a repeated result. |

## A failure that was Kafka's

One run of the kill test waited two minutes for results after the broker and the worker had been killed together. The worker never started a task: it was reading its offsets topic to the end, behind an open transaction.
The broker's files showed that transaction as committed, with no commit marker in the topic. Its log gave the cause. The broker was also the controller, so nothing had fenced it while it was down.
It came back as the transaction coordinator, was fenced while the markers were waiting, and skipped them since "these partitions are likely deleted already".

No connector can recover from that. The test now has a controller of its own, which fences the dead broker before it returns. For that its session is 3 s, not 9.
A second reader saw that this shortened the broker's outage, and a third that the controller was never killed, nor the broker restarted quickly. The controller now dies with the broker twice,
as when they were one process, and the broker dies once more alone. Each part is down for the first 3 s again, and the broker starts as soon as the controller's log shows it fenced.
Before that Kafka would not let it register, so the only thing left out is the moment in which Kafka loses its own markers.
