# The Vector API, with no flag and no cold start

## The problem

A prototype of the data path took 27 ns a reading with the Vector API, and 57 without. [The redesign](../measurements/the-redesign.md) had refused that API for three reasons:

- A JVM that is started with the module prints `WARNING: Using incubator modules`, and no switch stops that.
- Its [AOT cache](aot-cache.md) then has no linked classes.
- Until it is compiled, a kernel boxes every vector. The first 2 million values took 170 to 240 ns each, just when a restarted node must catch up.

## Loading the module

| option | outcome |
| --- | --- |
| `--add-modules`, and filter the warning in the launcher | The cache stays weak. Not built. |
| A module layer of our own | The JVM honours the API's inlining hints only in the boot loader's classes. Not built. |
| **`jdk.internal.module.Modules.loadModule`**, as the JVM does for agents | No warning, and `-Xlog:aot` says `Using AOT-linked classes: true`. Kept. |

That method is internal, and needs one `--add-exports` among the node's options. The launcher takes JDK 25 only, and if the call fails the node logs it and keeps the plain loops. Only `kernels` is compiled with the module.

**Wrong guess:** that a training run would leave the late classes out of its cache. The JVM that assembles the cache died on them, so `surety train` was broken from `78c767f2` to `595071bd`.
It now trains on the plain loops, which are what a cold node runs anyway.

## Warming up

A node starts on the plain twins. A thread calls each vector kernel on random input until 250 calls allocate nothing, and then the node switches. Allocation is the sign, and not time, since it does not depend on
the machine's load. It also catches a processor that lacks an instruction, where the kernel would box for ever. An idle node switched after 1.1 s, and after 2.3 s with a cache. Both give the same bytes, so replicas
need not agree on which they use. The simulation uses the plain ones, and `KernelsTest` compares the twins once compiled, under AVX2 and AVX-512.

The column codec belongs to the protocol, which clients share. Its two inner loops are a class there, `BitLoops`, which the kernels replace inside a node. So batches, counts and snapshots all gained with no new format.
The plan had been for the leader to encode values again for its followers.

## Each kernel alone

ns a value, on 1,024 values in the cache, of which 60% are not 0. One Zen 5 core of a busy machine, the best of 60 rounds. AVX2 is `-XX:UseAVX=2` on the same core.

| | plain, AVX-512 | vector | plain, AVX2 | vector |
| --- | --- | --- | --- | --- |
| `markOthers` | 0.62 | 0.17-0.24 | 1.98 | 0.22 |
| `compress` | 0.66 | 0.19-0.28 | 0.73 | 0.29 |
| `expand` | 0.60 | 0.22-0.31 | 0.64 | 0.33 |
| `unpack`, 21 bits | 1.11 | 0.32-0.37 | 1.12 | 0.34 |
| `markAny`, a byte | 0.26 | 0.03 | 0.20 | 0.03 |
| `extremes` | 0.09 | 0.09 | 0.88 | 0.28 |
| `narrow` | 0.31 | 0.18 | **0.14** | 0.31 |
| `widen` | 0.08 | | 0.06 | |
| `pack`, 21 bits | 1.11 | | 1.11 | |

The compiler vectorises `widen` by itself, and `narrow` better than we do on AVX2. `pack` is the gain still to be had: 0.6 ns a reading on `moving`, and 2 on `messy`.

**A flag does not stand in for another processor.** On a Zen 3, which has only AVX2, `expand` was the dearest method of judging, blocks and counts: about 5 ns a reading, against 1.1 here.
The JVM makes a mask from bits with `PDEP` there, so four-lane vectors now permute by tables. Flat out on that machine, alternately:

| | masks, `9ce3447a` | tables, `0b60cf5d` |
| --- | --- | --- |
| `expand`, ns a reading | 5.3, 5.5, 5.2 | 4.0, 3.5, 3.2 |
| all of blocks | 30.5, 31.0, 26.4 | 25.8, 24.6, 23.3 |
| million readings per CPU-second | 1.76, 1.47, 1.82 | 1.70, 1.86, 1.97 |

**Wrong guess:** that it was a Zen 2, whose `PDEP` is microcode, and that tables would remove nearly all of it. `expand` still takes three times as long there, and `unpack` twice. The cause was not found.

**Twins hide a lost kernel.** A merge in `12fe23dd` dropped the vector `markPositive` and `markShares`, and every test passed, since the plain ones give the same answers. A profile found it.
They took about 9 ns a reading in the runs above, and are also missing from the figures in [tiles](tiles.md).

Nothing has run on Arm. With 128-bit vectors a node keeps the plain loops.
