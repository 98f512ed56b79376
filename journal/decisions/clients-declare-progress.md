# How each client knows its progress

**Problem.** Under `outage`, a stream [can only guess](../../docs/outages.md#the-rule) whether a small sender is behind. A sender may now say "all my readings before T have verdicts". A T that is too high makes readings `late`, and one that is too low delays results, so each client needs a fact to go by.

**The Java client** cannot know what its program has yet to send. So the program names T, and `Progress` declares it once all earlier sends have verdicts. A failed send stops that until a flush has reported it. Stopping for good would hold a stream for ever after one long outage, and going on at once would pass readings that nobody knows to resend.

`ClusterApi` takes nodes in turn and waits 15 s for each, so one paused node would have delayed results by that much at every third call. `Progress` stays with the node that answers, and leaves it after 0.5 s.

**The Kafka sink** declares for each Kafka partition, so a rebalance changes nothing.

| how to know that it has caught up | verdict |
| --- | --- |
| An empty poll, or the consumer's lag | Both also hold while the brokers cannot be reached, which is the outage to cover. |
| Its last record's time | An idle partition would hold all results. |
| **Ask the brokers for the ends, and wait until all before them has verdicts** | Chosen. It goes by the consumer's position, which also passes aborted and filtered records. |

The question can wait half a second behind an idle fetch. It is asked again only once the last ends are reached, so a task that is behind does not pay for it.

Under `read_committed` a partition ends at its first open transaction, and a consumer cannot ask for more. So a transaction that stays open past half the `lateness` can still make its own and later readings `late`, with dead letters.

**`surety ingest`** knows nothing of a file's order, so it holds until the file is loaded. For a pipe, "empty" was the first idea, and is not enough: a reader that is faster than its writer finds the pipe empty in the middle of a backlog. So T goes no further than the last row, until the pipe has been quiet for a quarter of the `lateness`.

A timer declares for a quiet pipe, and after a pause of the process it may run before the reader wakes. So it asks the pipe whether it has bytes, and a blocked read takes only one byte, which leaves the rest for it to see. A gzipped pipe has a second thread and a spool, and is refused. A pipe's end does not end the enrolment, since a writer's crash looks the same.

**Measured.** Three nodes had `lateness: 4s` and `senders: declared`. A pipe with a hundredth of the readings was paused for 12 s. With `--sender` all its 607 readings were saved, and without it 72 were `late`. Outside that hold, results came 4.0 s after their windows, also through a node's pause of 8 s, and once 4.2 s at a node's kill. That is one run.

**Tests.** `ProgressTest`, `DeclarationsTest`, `RelayTest`, and `SinkIT.aStoppedSinkWithASendersIdLosesNoReading` on a real worker.
