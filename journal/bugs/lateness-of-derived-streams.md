# Derived streams kept the wrong lateness

**Found by** a reading of the first fixes for 0.3.0.

**How it showed.** A task on a derived stream gave nothing for an hour, while one on the stream itself kept up. It had been added together with a longer `lateness`, or its stream went live before its clock was ever set.

**Cause.** A derived stream began with one set of terms: the newest in the first case, and the stale ones in the second.

**Fix.** At its start it copies all its clock's terms, with their adoptions. The same mistake was in later changes, which each stream settled alone. A derived stream now settles after its clock's stream, and at no earlier slide. Streams that 0.3.0 started wrongly are not mended. They catch up once the longer lateness has passed.

**Test.** `DerivedLatenessTest`.
