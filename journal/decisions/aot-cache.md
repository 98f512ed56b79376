# Starting from an AOT cache

## The problem

A new node loads about 8,000 classes and runs them in the interpreter, just when it must catch up. In the first minute of a live run without a cache, the compiler took 29% of the
nodes' CPU. JDK 25 can record loaded classes and method profiles, and `surety train` does so (`f8b89fd`).

Alternately, on six busy cores, `cluster up` had three nodes serving in 2.2, 2.0 and 1.9 s with a cache, and in 3.0, 2.9 and 2.6 s without. Its effect on the first minute's
delays was not measured apart.

## Is it safe?

I assumed that the JVM checks a cache against its class path. Each case here started three nodes with `cluster up`, on Temurin 25.0.3.

| the cache or its installation | what happened |
| --- | --- |
| moved to another directory; read-only, under another user | Used. `train` says that it cannot write. |
| the parallel collector; `-Xmx256m` | Used. |
| missing, empty or cut short | Ignored. |
| ZGC; `-Xmx40g` | Ignored, with a warning. |
| 8 MB overwritten | **The JVM crashed.** |
| the jars replaced by a newer build's | **Used, with no warning.** `-Xlog:class+load` showed Surety's classes coming from the cache. |

The last is the worst: unpack a release over the old one, and a node runs the old code, or a mix. Whatever the JVM checks, it did not cover our jars. I had only one JDK 25, so another build was not tried.

| option | outcome |
| --- | --- |
| `-XX:+VerifySharedSpaces` | The damaged cache is ignored. Kept. |
| Compare modification times in the launcher | Archives and copies set them as they like. |
| A checksum of the jars in the cache's name, beside that of the JDK's version | 20 ms at each launch, for 63 MB. Kept (`05b1068`), and `LauncherTest` checks it. |

A cache also suits one size of pointer, and the default heap turned compressed pointers off past 64 GB of memory. So one made on a large machine was ignored on small ones.
The options now name them, which limits the default heap to 30 GB. Turning them off everywhere would have kept the larger default, but every figure was measured with them on.

A `command` in an old `cluster.json` still names the old cache. `cluster up` writes that file afresh.

## Copies

The JVM does compare a jar's modification time with the cache's record of it. A release that was unpacked by `tar` loaded 13,900 classes from its cache. The same after `cp -r` loaded none, printed three errors and ran on. Such a node does not train itself, since its cache's file exists, so the manual says to copy with `cp -a` or train again. The Containerfile trains after it has copied the jars, so it should be safe unless the builder rewrites times. That was not run.
