# `surety generate` refused a stream with an appended column (B93)

**Found by** an independent test of everyday use, which appended `volts` as the manual does.

**Cause.** The generator compared all the stream's columns with the example's.

**Fix.** It compares the required ones, and leaves the others null. The meters of `--grid` have a check of their own, which is still strict.

**Cost.** One more copy of each batch, for such a stream only.

**Test.** `ExampleStreamTest`.
