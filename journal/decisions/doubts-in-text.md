# A doubt is settled from the whole text

## The problem

The readers decided row by row, after the earlier rows had been sent. Each patch moved a threshold ([quotes and tabs](../bugs/three-more-misread-files.md), [the repeated hour](../bugs/repeated-hour-without-a-turn.md)), and six tests were expected to fail.
The known issues understated it: of hourly keys with two minutes of jitter, 48% had a reading saved an hour off, with no refusal.

## How to see the whole text

| option | outcome |
| --- | --- |
| Hold back the rows in doubt | Not built. The earlier line wins an identity, so all later rows would wait too, and memory would grow with the file. |
| Always read twice | Not built. Every clean file would pay. |
| A strict declared dialect, with fields of several lines as an option | Not built. A valid export with an address of two lines would be refused. |
| **Read ahead at the first doubt** | A file and a body can be opened again. That second reader keeps a summary and no rows. `--replay` copies a pipe to disk. A live pipe has only the rows so far, and the clock. |

## The repeated hour

The plan was to take the turn that makes a key's longest gap shortest. It failed on paper: for `01:00 02:00 02:00`, a turn and a repeated line both leave a longest gap of an hour.
Distance from the key's usual gap tells them apart, and reduces to "the one step that is over half an hour short". That needs only a key's last eight gaps and its two shortest steps, so nothing is buffered.

Percent of 2,000 random keys of each shape that have a row in that hour:

| key reports | misplaced before | misplaced now | refused now, with the option named |
| --- | --- | --- | --- |
| every 15 minutes, jitter of 1 | 0 | 0 | 0 |
| hourly, jitter of 2 minutes | 47.7 | 0 | 0 |
| the same, with 5% missing | 50.5 | 0 | 11.9 |
| every two hours | 50.9 | 0 | 0 |
| at random, every 10 minutes on average | 1.3 | 0 | 1.4 |
| every 40 | 34.8 | 0.8 | 51.9 |
| every 120 | 48.0 | 0 | 86.0 |

The 0.8% are random keys that look regular by chance. A regular key can write the very same rows, so no rule places both. Refusing every key that never steps back would refuse half of all hourly meters.

Refusals needed a way out, or one quiet plug would block a fleet's replay, so `--doubtful-hour` is new. Three rows of an old test demanded the first hour after a gap that could as well hold the turn. They now need that option.
A logger that posts each row as it is made has no order to go by. It used to get the first hour, which lost the second. Now the wall clock decides, if just one of the two times is on time.

### Two rows out of order

Any single step back was taken for the turn. A text that spans the hour then "turns back twice", and is refused. But in one that begins or ends inside it, a swapped pair moved all the rows on one side by an hour, unremarked.
A least size for the step would refuse hourly meters with jitter. So both explanations are scored, by how far they leave that step and its two neighbours from the key's usual gap, and the rows are in doubt if a swap fits twice as well.

Percent of 2,000 keys with a misplaced row, before and after, when one pair in that hour is swapped:

| key reports | text spans the hour | text begins or ends in it |
| --- | --- | --- |
| each minute | 0, 0 | 48.7, 0 |
| every 5 | 0, 0 | 43.5, 0.4 |
| every 15 | 0, 0 | 38.6, 8.9 |
| every 30 | 39.1, 12.6 | 49.7, 24.6 |
| hourly | 48.6, 48.4 | 30.3, 30.1 |
| at random, every 10 | 3.2, 3.2 | 45.6, 11.0 |
| at random, every 40 | 31.6, 30.7 | 44.5, 37.6 |

No regular key in true order was refused that had not been, and random ones up to 4 points more often. It cannot reach nought: `02:00 02:00` reads the same either way. `--repeated-hour` states the order, and what is left is text that belies it and could also be in order.

### Text that goes against its order

That last sentence was wrong. Only steps *within* the hour were looked at, so a file that was the other way round, or shuffled, had rows misplaced although its other rows proved the option false. Three changes followed.

1. A step back that no choice of hours explains puts the key's rows in doubt, if it is within a day of them. A key with no row beside that hour goes by the other keys.
2. The two hand-made explanations of a step back gave way to trying every swap and every turn among the five steps around the shortest, also where none goes back.
3. A key that kept a close gap, and then ends within the hour with rows between its beats, is no longer taken to be in the first. A sort by local time makes that.

Percent of 2,000 keys with a misplaced row, before and after. Change 1 alone accounts for the first two columns. "Cut" texts begin or end in that hour.

| key reports | reversed | shuffled | a pair swapped | the same, cut | sorted by local time, cut (with only 1 and 2) |
| --- | --- | --- | --- | --- | --- |
| each minute | 0, 0 | 100, 0 | 0, 0 | 0.1, 0 | 25.3, 0 (25.3) |
| every 15 | 0, 0 | 21.5, 0 | 0, 0 | 9.5, 6.0 | 22.7, 0 (22.7) |
| every 30 | 1.4, 0 | 10.9, 0 | 12.1, 0 | 25.3, 9.6 | 22.5, 0 (0) |
| every 45 | 66.1, 0 | 6.6, 0 | 4.9, 0 | 26.8, 7.9 | 19.3, 0 (4.4) |
| hourly | 1.1, 0 | 5.4, 0 | 49.8, 49.8 | 29.1, 20.9 | 8.9, 8.9 (8.9) |
| at random, every 40 | 18.6, 0 | 11.4, 0 | 31.0, 29.8 | 34.9, 31.9 | 5.7, 5.5 (5.6) |

**Cost.** Of keys in true order, a half-hourly one that misses 5% of its rows is refused in 9.8% of cases, where it was 5.4%. No other shape rose by over 4 points, and no regular key that spans the hour is refused.

**Not chosen.** Distrusting a key for a step back anywhere: a year's log nearly always has one, and the only way out, `--doubtful-hour`, misplaces half of the rows.

**What cannot be detected.** Every text that is still misread is in the stated order under the hours that it was given, so a meter in good order could have written the same bytes. Refusing them all would refuse every hourly meter.

## Quotes

The plan called a field doubtful if "an inner line parses as a reading". That misses two neighbouring rows, which have no inner line. Counting any line is too much, since a valid record's first or last line often parses as the record itself.
So a record is in doubt if its lines, without quotes, give a reading *other than its own*. The real reader tries them, and no count of separators is left.

**Cost.** Rows between two stray quotes were saved before, if they were many. They are now refused until `--quotes rows`, since the same text is a valid note.

## Marks

`1.500` is settled by any other number that shows the mark, before or after it. So `1,500` beside `0,25` is now read, where it was refused. The message named `--decimal-comma`, which then refused `1.500` again; a stated mark now lets the other group thousands.

At first any column could settle another. So beside a time of `1800000000.25`, or volts of `230.1`, loads of `950` and `1.500` were saved as 950 and 1.5. A spreadsheet formats each column apart, and leaves alone what it takes for text.
Now a column that has whole numbers must show its own mark, and times and keys settle nothing. Demanding that of every column would refuse a clean `230.1;12.345`. The times below are from before this change.

A full second reading would have doubled the time of every tabbed file with three decimals. Only a comma can overturn a shown point, so a search for commas comes first, and without one the survey ends at the first number under 1 or over 999.

CPU time against `72fe113e`, in four runs that each alternated the two in one process. The machine was overloaded, so a few percent are noise.

| text | ratio |
| --- | --- |
| commas | 0.98, 1.02, 1.02, 1.07 |
| JSON lines, which now also end at a return | 0.99, 1.06, 1.07, 1.09 |
| tabs | 1.05, 1.07, 1.08, 1.16 |
| tabs, with every value from 1.000 to 999.999 | 2.06, 2.07, 2.16, 2.27 |

Only the last needs the whole second reading, which `--decimal-point` spares. The first form told the marks of every whole number, and was about 6% slower on commas; each column now does so once.

## Zone names

The JDK has only today's names. A table generated from the tz database would need a generator and upkeep, and the system's files may be missing from a container. Joda-Time carries the names of each date, and is loaded only for a pattern with `z`.
A name counts for a zone if it was in force at that time, or in the season before or after. Moscow's `MSK` of 2012 and Windhoek's `CAT` of 2010 are both right.

## Found on the way

- `curl -d` drops line ends, so a body passed for a header, or with `skip=1` for a title. A header alone must stay a valid empty text. Rows that are run into it always bring a digit outside the columns' names, and that is the test.
- A header with every name in quotes was always split at commas, since quotes counted as separators and made a tie. Semicolon and tab files of that kind were refused.
- Naming gzip in a JSON refusal loaded a class whose library the Kafka plugin lacked, and a record that was not JSON ended its task. `b5a3630a` mended that.

## A pipe cannot be read as a file is

Two pipes have given `0.5` and `1.500`, and pause. One goes on with `0,5`, which puts the second row in doubt. The other never does, and its row must be sent within the lateness. No reader can serve both. Refusing `1.500` in every pipe would refuse each meter that writes three decimals. `MisreadTextTest.aPipeIsReadAsTheSameFileIs` stays marked.
