package io.surety.bench.check;

import io.surety.reference.FleetOutliers;
import io.surety.reference.SavedLoads;
import java.util.List;
import java.util.stream.LongStream;

/** Compares the recorded results from {@code firstEnd}, each task's first, to {@code lastEnd} with the reference. */
public record AnswerCheck(SavedLoads saved, List<TaskRecord> records, long firstEnd, long lastEnd, Findings findings) {
    /** Checks every label, global median and count. */
    public void checkGlobals() {
        new GlobalCheck(saved, firstEnd, lastEnd, findings).check(records);
    }

    /** Checks the row of every home that was kept in every result, against the median that the result gave. */
    public void checkRows(long plugWindowSeconds) {
        List<TaskRecord> outliers = records.stream()
                .filter(record -> record.task().shape() == Task.Shape.OUTLIERS)
                .toList();
        List<long[]> thresholds = outliers.stream()
                .map(record -> LongStream.rangeClosed(firstEnd, lastEnd)
                        .map(end -> record.answer(end).median().orElse(0))
                        .toArray())
                .toList();
        new FleetOutliers(saved, plugWindowSeconds, firstEnd, thresholds)
                .forEachHome(
                        home -> outliers.stream()
                                .anyMatch(record -> record.rows().keeps(home)),
                        (home, above, plugs) -> {
                            for (int index = 0; index < above.length; index++) {
                                checkHome(outliers.get(index), home, above[index], plugs);
                            }
                        });
    }

    private void checkHome(TaskRecord record, int home, int[] above, int[] plugs) {
        record.rows().compare(home, above, plugs, (result, givenAbove, givenPlugs) -> {
            boolean withheld =
                    givenPlugs == 0 && !record.answer(firstEnd + result).label().complete();
            if (!withheld) {
                findings.add(
                        record.task(),
                        firstEnd + result,
                        "home number " + home + " has " + above[result] + " of " + plugs[result] + " plugs above, not "
                                + givenAbove + " of " + givenPlugs);
            }
        });
    }
}
