# `--step` gave nothing (B93)

**Found by** an independent test of everyday use.

**How it showed.** A day of a quarter-hour task with `--step 3600` gave 24 results. With `--from` one second later it gave none, and exited with 0.

**Cause.** Steps count from `from`, and those never fell on a `window_end`.

**Fix.** `WantedSlides` moves the origin on to the first second whose steps do meet the slides. That is a multiple of gcd(step, slide) away from any `window_end`, so an origin that worked before does not move.

**Not chosen.** Always counting from the first result after `from`. A client resumes from its last result plus one step, which need not be a `window_end`, so a resumed subscription would have changed its phase. An error would have needed the task's slide before the reply begins, and helps less.

**Test.** `LongSlidesTest`, seen to fail. `ProgressLinesTest` used this case to reach the last progress line of a reply with no `until`. It now reaches it with a step past every clock, and asserts the same lines. `SqlOnClusterTest` demanded the empty reply itself, and now demands the three results.
