# A node no longer started once it had an AOT cache

**Found** by a tester of 0.4.0, with `-Xshare:off`, and for some caches with `-XX:+UseSerialGC`.

**Cause.** The launcher always named the cache. The JVM refuses that beside its older sharing options, and Serial's first heap was too small for the archived objects.

**Fix.** Beside those options, or the Parallel collector, whose heap starts as small, the launcher offers no cache. Such a node warms up more slowly.

**Test.** `LauncherTest.aCacheIsNotOfferedBesideOptionsWithWhichTheJvmWouldExit`.
