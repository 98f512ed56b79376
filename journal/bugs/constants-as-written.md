# A mapping's `set` saved `1.10` as `1.1`

**Found by** an independent test against outside standards.

**How it showed.** For a `VARCHAR`, an unquoted `1.10` was saved as `1.1`, and `4417e2` as `441700.0`, so the lines 1.1 and 1.10 shared a key. For a number, `0.0001` and `12345678.5` were refused.

**Cause.** The YAML tree held a double, which was printed again.

| option | why not |
| --- | --- |
| Read floats as exact decimals | It keeps `1.10`, but not `4417e2` or `-0`. |
| Demand quotes | It refuses `set: {channel: 0}` for a text, which worked. |

**Fix.** An `Entry` also has its scalars as they were written. A text takes that spelling. A number is read from it exactly, and loses its trailing zeros as before, since the text reader could take `1.500` for thousands.

**Elsewhere.** Every other text of a manifest, and of the receivers' file, refuses a number. Fractions are doubles by design.

**Cost.** A manifest is parsed twice. A stored mapping keeps `1.1` until the manifest is applied again, and its readings then go to the key `1.10`.

**Test.** `MappingTest.aConstantLosesNothingOfWhatWasWritten` failed for those spellings. It also holds what was right before: `007`, `0x1F`, quoted values, aliases and large integers.

**A regression.** An independent test of this fix found `!!int 0x1F` and `!!float .5` refused. A whole number is exact in the tree, and is taken from there again. A fraction may begin with its point. Both are now in that test.
