# Every edge is a pulled feed

## The problem

After the partition log there are four hops (counts, ranks, globals, rows), each with three producers and up to three
consumers. Each hop must survive loss, repeats, a paused producer, a restarted consumer, an empty disk and a damaged
file, and must let a manual clock jump years. The starting design names contributions by (producer, slide) and takes the
first copy, but leaves open how they travel, and how a replica that missed some gets them. Written hop by hop, that is four
protocols, each with its own resend, duplicate filter, bounded queue and catch-up.

## Options

These were weighed on paper; only the last was built.

**Push, with duplicate filters.** Three producers send to three consumers: nine copies of 40 KB for each partition and
range, where three are needed. A consumer still needs a way to ask for what it missed, so pull has to exist as well, and
would be the path that runs least and is tested least.

**Everything durable is a Raft group.** Range owners and row logs become state machines, and recovery is Raft's snapshot.
It is uniform, and counts would be computed once instead of three times. But a result would cross four commits, a pause of
any range leader would cost an election, and a snapshot of a 9 GB ring is a file transfer that we would have to write anyway.
The consensus measurements later put an entry at 0.6 ms of CPU for each replica, which would have added to that.

**Pull with long polls (chosen).** A consumer asks any replica for what follows its own position. The position is the
duplicate filter, the outstanding request is the queue, and catching up is the normal path with an older position. Since
the request is already waiting when the slide closes, latency is that of push. A hole in a local log is filled by the same
call, aimed at a peer.

## What followed from it

- **Spans.** A reply is a run of slides with only the non-empty ones listed. Batching for replay and the jump of years
  needed no code of their own.
- **Two marks.** The first idea was that a restarted replica resumes from the newest decided result. That is wrong after
  power loss on every node: rows that were decided but never forced would exist nowhere, and nobody would compute them
  again. Hence *safe* (two disks hold it, so copy it) apart from *floor*.
- **A slow replica may hold back its own trimming**, by up to an hour of slides. Without that, a flat-out replay moves the
  floor past the slowest replica every few seconds, and it would reload its window for ever. Key ids are recycled an hour
  late to match.
- **Globals are committed before rows are made**, even exact ones. Exact globals need no agreement, and skipping the commit
  saves a round. But a root could hand out the exact median, die, and its successor settle for an approximate one: two
  replicas would then hold different rows under one name.
- **Totals, then ranks, in batches.** A tree can only answer for the slide that it is at, so the root first asks for totals
  over many slides (from headers, without moving the tree), then sends all their ranks at once. Subtraction is exact, so
  a tree can also move backwards for a new root.

## How it did

The first ten whole-cluster tests (power loss everywhere, each disk emptied in turn, a node replaced, a jump of three
years) passed in the simulation at the first run. journal/decisions/simulation.md has what seeded faults then found.

## What it costs

All three replicas count every block, and all three keep the keyed operators loaded. That buys a result path with no
election on it but the partition's and the controller's, which happen at the same time.
