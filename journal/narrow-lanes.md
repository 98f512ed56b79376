# Narrow lanes, and each key's counts as bit planes

## The problem

Work on readings took [73 ns at each node](the-first-slices-together.md), against a goal of 30. The same tile was unpacked and expanded five times, in 64-bit lanes: by the counter, and by two tasks
as it entered and expired. Each task then went through its two arrays of 32-bit counts five times.

## The design

- **A tile is decoded to ints, and its zeros are never put back.** A comparison gives a bit for each kept value, and one instruction a word moves those bits to their keys.
- **Counts are sliced by bit**, as [the ranges' are](counts-in-planes.md). An hour's count takes 12 bits, and a tile's bitmap is added in 24 vector steps. Verdicts are a subtraction in the same form.
  There is no overflow, so the code for counts past 32 bits went, and so did the list of crossed keys: a whole tile is judged for the price of a few keys.
- Sealing, counting and the index use the same kernels. Numbers that do not fit an int take the old ones, and blocks have the same bytes.
- The part of an expired block that one task has read is kept for the next, in a buffer that is used again.
