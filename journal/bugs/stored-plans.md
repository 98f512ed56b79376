# Mending a stored plan

## The problem

A task's plan is in the control log, and a running task keeps it. So a better planner does not mend the `AVG` of a task that
`7152a46` stored. Nor can the plan simply be replaced. Results are not stored as text: readers rebuild them from the plan and its
feeds, so a new plan would revise decided results. And a rows feed holds changes, so replicas that switched at different slides
would disagree.

## Options

| option | why not |
| --- | --- |
| Leave it, and tell users to add the task again | It goes on giving a wrong answer. |
| Delete the task and create it again | Loses its retained results. |
| Plan again, and keep both plans by slide | Mends everything, but the feeds change shape in mid-stream, for roots, partitions and readers. A descending percentile would need counts with no history. |
| Mark the new release's decided globals, and switch on that mark | Needs no commit, but a slide with no new readings may have no stored globals. |
| Switch at a slide "far enough" ahead | A guess, and a manual clock has no such slide. |

None of these was built.

## Chosen

The plan keeps its shape, and each `CAST(sum AS DOUBLE) / CAST(count AS DOUBLE)` becomes
`CASE WHEN window_end > T THEN exact quotient ELSE as before END`. The controller commits that, with T the newest slide whose globals
are decided. Until then it runs no root, and no partition or reader starts a plan that is about to change. No partition can have made
rows past T, since it needs that slide's globals. Plans with no `AVG` only get the new version number.

A stage that reads `window_end` keeps its input rows, so an upgraded task that divides at the partitions holds more heap than a new one.

It does not mend a stored task's order of ties, which SQL leaves open, its overflows, which fail aloud, or the last bit of a mean of
`DOUBLE`s. Each of those needs another shape of feed or knowledge that the plan has lost, or so it seemed: see [ties](stored-ties.md) and [sums](stored-sums.md).

## Checked

The first stored archive has a top three by `AVG`, whose last digits differ from the exact means on both sides of its stop. Opened now,
it gives its old results up to the stop and a new task's after it. On real processes, the release stored the mean of three 0.1s
as 0.09999999999999999. After the upgrade that result was unchanged, and the same readings 100 s later gave 0.1.

## A race with `apply`

A node reads the running plans, compiles a manifest with them, and then applies it. If the upgrade committed in between, the
controller compared an old plan with a new one and answered 409, "the query cannot change", to the very manifest that it ran. This was
suspected from reading, and a test then showed it. The controller now keeps the running plan whenever the SQL is the same.
