# Fuzzing in two ways

## The problem

The tests need a run that is short and the same every time, and finding bugs needs one that is guided by coverage. Jazzer 0.30 works on
JDK 25, but needs a JVM of its own for each target. So a target is a list of valid samples and a function of bytes, and two drivers share it:
a small seeded mutator, and Jazzer.

- **Samples are made by the code**, by encoding, or by listening to a simulated cluster. A stored corpus would go stale with each format change.
- **The client ports run into a simulated cluster**, not a fake, since an input that parses can still halt a node. That makes them slow:
  140 to 220 inputs a second under Jazzer, against 7,000 to 96,000 for the decoders other than the manifest's.

## What it found

We expected the text and SQL parsers to fail, and they did not. The faults were all in code that trusts its input.

| found by | fault | fix |
| --- | --- | --- |
| the mutator | A peer's message that was cut short halted the node. | It is dropped and logged. |
| the mutator | Damaged counts in blocks, value counts, rows and checkpoints allocated up to gigabytes. | A count must fit the bytes that remain. |
| both | JSON errors, a record's own checks and an overflow left a peer's message as other exceptions. | They count as malformed. |

Jazzer, for 75 or 120 s a target on one core, ran 25,600 inputs for the binary port, 16,800 for HTTP, 26,900 for MQTT, 95,000 for manifests, 532,000 for
text, and 2 to 12 million for each of the rest. It also reported six faults in stored files, but had learnt their checksums by watching the comparisons. With that
turned off, 2.7 million inputs found none.

Whole snapshots came later. Their readers are private to the state machines, so the target restarts a simulated node from a disk that holds the
damaged snapshot. Jazzer ran 235,000 inputs in 61 s and found nothing. That says little about large states: the partitions' samples are under 200 bytes.

## Not covered

Well-formed lies from a peer, which nodes trust.
Calls that the small cluster never makes start from zeros, or from nothing. TLS, and the framing of HTTP and MQTT, are Netty's.
