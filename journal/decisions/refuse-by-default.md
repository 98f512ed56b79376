# Refusing SQL by default, and Calcite without its libraries

## Refusing by default

The binder read the clauses that it knew, and passed over the rest. [Reviews](../measurements/library-reviews.md) had found dropped clauses
several times, and each got a refusal of its own. A new version of Calcite could add more.

A list of allowed node kinds would still pass an allowed node with an operand that nobody reads. So the binder notes each node
that it gives a meaning, and a walk of the validated tree refuses the first one that is left. Function quantifiers are not
among Calcite's operands, so the walk adds them. An `ORDER BY` with no `LIMIT` is documented to do nothing, and is noted whole.

Of 77 odd queries that I wrote to find dropped clauses, `7152a46` silently dropped two: a hint and a `WINDOW` clause. I had
expected worse, such as a second `FILTER` or `FLOOR(x TO HOUR)`, but the parser, the validator or a type rule caught those. The walk does
not see what the validator itself removes, nor the fields of a node that are not operands.

## Libraries

I logged the classes that 3,077 queries load: every function, operator and type that Calcite knows. Beyond its own jars it
loaded only Avatica's core, Guava, and commons-math3, which I had meant to drop. Of the loaded classes,
`jdeps` shows two that name an excluded library, both JTS, and they load without it.

Excluding the rest, and two tracers of the Prometheus client, removes 34 of the release's 95 third-party jars. Nothing catches
`NoClassDefFoundError`, which would hide a wrong exclusion from the test that repeats the survey without those jars.
