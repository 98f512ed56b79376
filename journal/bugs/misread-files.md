# Five ways in which a file was misread in silence

An independent test of the text clients found all five. Each load exited with 0. The tests are in `MisreadTextTest` and `LoadTest`, and each failed before its fix.

| the file | cause | now |
| --- | --- | --- |
| `1.500` with `--separator semicolon` became 1.5. | Naming the separator switched the guard off, though it says nothing about the decimal mark. | It could be read two ways, as without the option. |
| Dates such as `20260301` went to 1970 if one row had the time 0. | The guard let a trace count from 0, and judged that by the first row. | It judges by where the body of the rows begins. |
| `2027-01-15-09:30:00` was a date with an offset. After 18:00, or with `+530`, the request got 500. | An offset could follow a bare date. `java.time` checks an offset only when asked for it, outside the call that was guarded. | The first could be read two ways, and the others are `invalid`. |
| With no header, `kitchen;41,5` became the key `kitchen;41`. | A comma won every tie, and separators inside quotes were counted. | A stated decimal mark or the columns' types settle the tie. If neither does, the text is refused. |
| A repeated line in the autumn hour moved the rest of that hour into the next. With a sequence, an hourly file never reached the second hour. | An equal time was always the turn, or never. | It is the turn unless the key reports every half hour or more often. With a sequence, the key must also have had its usual rows. |

My first idea for the zero was to judge by the middle row. That refuses any honest trace that counts from 0 for more than 17 hours, so `aLongTraceMayCountFromZero` holds that case.
For the repeated hour I first compared values only. An idle meter's two equal 02:00 rows then became one, so the key's earlier spacing decides where there is any. Next I required that spacing to be exactly an hour, and an independent test of the fix lost an hourly meter's row to a second of drift, or one extra or missed reading, where the release had saved it. The doubt now goes the other way, as it did in the release.

Looking for more of the kind found that `--from-name '*{plug}.csv'` took only the last digit of `plug_17.csv`, and so merged devices. A pattern whose wildcards touch is now refused.

**Left.** If a key's very first two rows are equal and in the repeated hour, nothing read so far can tell, so the second is refused as ambiguous if it is on the hour, as hourly meters' rows are, and is otherwise a duplicate. Refusing both kinds turned away the first finder's own file. Times such as `2026030112` are also valid epoch seconds, of 2034, and are read so.

**Cost.** Some files need one more option. With `--repeated-hour` the reader follows every key, and not only those in that hour.
