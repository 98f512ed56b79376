# One graph, one host, one scheduler

## The problem

The pipeline's shape was written out wherever it was needed: in the list of feeds, in a task's first result, in retention, and in what each replica started.
Rows, rings, windows, combiners and gathers each had their own slices, retries, heap rules and restarts. Only rows had a priority. Everything else ran in arrival order, and
counting ran inside the apply of a close, for every measure at once.

So 100 medians at priority 0, with different filters, made a task at priority 10 late by 22 s at only 20,000 readings a second, and ingest stopped.

We also expected the hops between stages to be much of the live cost. They were not. In a profile of three nodes at 400,000 readings a second, the calls between
operators were a few percent of the samples. Raft's messages, sockets and the kernels were the rest. The design is therefore about isolation, and it saves little CPU.

## What was built

- `Graph` derives vertices and edges from the stored plan, so there is no new stored format. Vertices are records, and equal ones are shared: that is the whole sharing rule.
  Feeds, first results, floors, priorities and what each part starts are folds over it (9fa1747f).
- `OperatorHost` owns slices, the heap claim, checkpoints, restarts and failures. An operator's `Context` is a loop that discards its tasks once the operator is dropped,
  which replaced the `stopped`, `deleted` and `run == current` checks in every callback (8874bace).
- A `Lane` is a mailbox with a precedence. We first thought of a queue of tasks, each with its own priority, but a change of priority would then reorder one operator's callbacks.

## What each step gained

Three nodes on one core each, 100 weak medians applied beside the strong task, and the half minute that follows. These are single runs on a busy shared machine, and
other work landed between them, so trust only the large differences.

| step | strong results delayed | worst delay | readings refused |
| --- | --- | --- | --- |
| before | 4 of the 7 that came | 22.5 s | 34,000, and 411,000 in the next 10 s |
| every operator in a lane (8874bace) | 8 | 6.6 s | 9,400 |
| counting as an operator, whose history is loading work | 5 | 2.5 s | 0 |
| a local replica is read directly, and its peers asked only after 4 s (f98d1575) | 2 | 1.4 s | 0 |
| the same design a quarter of an hour later, twice | 14, 14 | 11.0, 8.2 s | 122,000, 46,000 |
| 60 s in place of 4, and weaker lanes stand still while the main loop lags (2e9b2c7d) | 2 | 1.7 s | 0 |
| twenty minutes of other work later | 6, and then every one | 3.8 s | 0 |
| the roots look at all tasks once for all progress that comes together | 6 | 3.0 s | 0 |

The fourth row was luck. A weak task waits more than 4 s for its turn by design, so the guard against a stuck disk fired for some of the 1,800 inputs, and each asked three replicas.
The main thread was then runnable three quarters of the time, but the kernel gave it a fifth of the core, like the worker and the compiler. Heartbeats came late and leaders resigned.
**A hedge must not fire on a wait that the scheduler itself imposes.** The sixth row's two changes were not measured apart.

Once the weak tasks had nearly caught up, the controller's node alone was full, and the strong task stayed late. Each series' progress made the roots look at every task,
which is quadratic, and the roots have no lanes. We read that from the code and the nodes' CPU, with no profile, and ran the fix once.

The strong task's results were on time again once the run had settled, with a worst delay of 0.4 s. The late ones just after the apply are not cured. In the first seconds the SQL compiler, both
just-in-time compilers and the collector take most of the one core, and no lane governs those.

Two more, each by itself:

- **Readers of history.** Each view has a lane, and one that is far from the newest result is spare work. With 100 readers taking 280 MB/s from a one-core node, a live subscriber's worst delay was 0.09 s,
  as with none. The release had been seen at 9 s, though rows have also become cheaper to hold since. In the simulation, with only the lane's precedence taken out, a line took 133 ms against 24 to 45.
- **Timing tasks.** Reading the thread's CPU clock twice for every task was a tenth of a worker's samples at 30 partitions a node. Tasks are now timed by the monotonic clock.

## The order within a worker

- **Deadlines.** Plain earliest-deadline-first lets a task that is hours behind starve its equals. A fresh deadline for each slice starves a task with a long ceiling instead.
  So a lane keeps the deadline that it woke with, and loses it after 50 ms of work without a pause. Both alternatives were only reasoned about.
- **Loading** had one turn in four. Once short callbacks took turns too, that would have given it nearly all the time, so it now gets a quarter of the time.
- **Callbacks go before a lane's slice.** At first they queued behind it, so an operator advanced, took in its input, and had to advance again.
- **Parts' own tasks** share a turn. The first version bounded that at 1 ms and then let a slice in, which would have left ingest a sixth of a worker. Now all that were waiting go first.
- **Tried and dropped:** putting a first replica's upkeep behind other partitions' awaited rows (in 8874bace, undone in 1161c784). In the simulation, where every slice costs the same, it kept the
  second priority on time on machines that the overload tests call too slow. We had no measurement on real machines to justify changing those tests.
  Not waking operators for each control state had the same effect.
- **Two pools of threads remain.** Writing a whole result cannot be sliced, and on a partition's thread it would hold up the log. Both pools use the same order, but the kernel shares a core between them equally.

## A failure in an operator

A partition could have reported an exception as the query's failure. But the first replica to answer would then decide the result, although the fault may be that replica's alone.
So the host drops the operator and retries without its checkpoint, after 1 s and then up to a minute. Other replicas answer meanwhile. If none can, the status says `failing`, and the task keeps its input.
The node still counts as ready, or one task would block every move and restart. A simulated node halts on such an exception unless its test says otherwise, since a retry would hide bugs.

## Not built

- **One message for all of a peer's pulls.** A loop's messages to a peer already share a system call, and a worker wakes the main loop once a turn. At 30 partitions a node, encoding and answering calls were
  about 3% of the main loop's samples, and system calls a quarter.
- **The merge's output as a feed.** The merge is placed, budgeted and inside the contract, but each node with subscribers still repeats it.
- **Roots and subscribers' views as hosted operators.** They are vertices, but have their own code. An edge's routing is likewise stated in the graph and implemented by its consumer.

The main source grew by about 1,400 lines. The five old mechanisms were each small, and the graph, the lanes and the containment of failures are new.

## The host, its lanes and the threads

This left the manual when that was shortened, and describes the build at `2007bac9`.

An `OperatorHost` runs each replica of `counts`, `ring`, `window`, `rows` and `merge`. It advances the operator in slices of a few milliseconds, charges its heap and
checkpoints it. State is derived, so the host can drop an operator and start another: when the heap is short, or when a task's own operator throws.
An exception in a shared one halts the node. A checkpoint only saves time.

Each operator has a **lane** on a worker thread. A worker applies partitions' logs first, and then takes lanes by priority, by whether a result awaits them, and by
nearest ceiling. Work on history gets a quarter of the time while live work waits.

Operators report a `Quality`: how far their output is complete, its rank error, what it withholds, and where the query fails. A consumer folds those of its sources.

Each piece of a node's state belongs to one loop.

| loop | work |
| --- | --- |
| `main` | The peer network, Raft and routing. It never blocks. |
| `disk` | Writing and forcing the log |
| `decisions` | The control state and the roots |
| `controller` | Planning that would hold up decisions, from 24 nodes |
| `worker`, one a core up to 8 | Partitions' logs, and operators' lanes |
| `results`, one a core up to 8 | Lanes whose work cannot be sliced: `merge` and `lines` |

These threads serve the loops and the client ports.

| threads | work |
| --- | --- |
| `blocking`, `pacer` | Calls that block, such as forcing a feed; starting the garbage collector's markings |
| `accept` | New connections on every client port |
| `binary-io`, `http-io`, 1 or 2 each | The binary and HTTP ports, apart so that pings never wait for a large body |
| `mqtt-io`, up to 8 | MQTT's handshakes and parsing |
| `http-parse`, up to 4; `http-compile` | Parsing readings; compiling manifests |
| `merge`, `keep` | Merging small requests into batches; batching refused messages |
| `status-log` | Logging changes of status, and refusals |
