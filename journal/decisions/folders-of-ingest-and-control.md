# The folders of `ingest` and `control`

`ingest` had 57 classes in one package, and `control` 37. Nothing showed a reader the fact that matters most there: which code runs on every replica, and so must be deterministic, and which only at a leader.

Splitting by topic (rate, room, tables) was the first idea. But each topic has a replicated half and a leader's half, so those packages would all use each other. They are split by role instead:

- `ingest`: `replica` uses `leader`, which uses `machine`, which uses `log`.
- `control`: `controller` uses `view`, and both use the replicated state.

Three things had to move for there to be no cycle: the partition's listener, one constant about loans, and the handlers of a backup's calls. `ArchitectureTest` now forbids cycles in `ingest` too, so replicated code cannot reach a leader's state.

The price is about 240 members that were package-private and are now public.
