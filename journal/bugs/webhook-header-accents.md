# A webhook's header lost its accents (B93)

An independent test in the manner of a field user set a header to `Zähler`, and it arrived changed.

**Cause.** The client accepted the value, and wrote it as ASCII.

**Fix.** Such a value is refused when the file is read. HTTP names no encoding for it, and receivers differ between Latin-1 and UTF-8, so either would be a guess.

**Test.** A case of `SendersTest.aBadReceiverIsRefusedWithoutBeingQuoted`.
