package io.surety.cluster.contract;

import io.surety.control.InputFlaw;
import io.surety.control.ResultHeader.Coverage;
import io.surety.control.catalog.PartitionEntry;
import io.surety.protocol.HashRange;
import java.util.ArrayList;
import java.util.List;

/** The partitions that a result withholds because its inputs lacked rows, and what that leaves of its coverage. */
public record WithheldInputs(List<InputFlaw.Withheld> flaws) {
    public static WithheldInputs among(List<InputFlaw> all) {
        return new WithheldInputs(
                InputFlaw.ofKind(InputFlaw.Withheld.class, all).toList());
    }

    public boolean withhold(HashRange keys) {
        return flaws.stream().anyMatch(flaw -> flaw.keys().contains(keys));
    }

    /** Whether some rows are withheld and others may be shown, so that the coverage depends on how many. */
    public boolean needRowCounts() {
        return !flaws.isEmpty() && !withhold(HashRange.ALL);
    }

    /**
     * Lowers a coverage to the share of rows that is shown. What a withheld partition has now was made from only part of
     * its input, so it keeps the count from when it was last shown. Without one, it lacks as much as its inputs do.
     *
     * @param last of the result before
     */
    Coverage lower(Coverage own, Coverage last, List<PartitionEntry> owners) {
        List<Long> counts = new ArrayList<>(own.rowCounts());
        long shown = 0;
        long missing = 0;
        boolean uncounted = false;
        for (PartitionEntry owner : owners) {
            long rows = rowsOf(owner, own);
            if (withhold(owner.keys())) {
                long lastKnown = rowsOf(owner, last);
                missing += Math.max(rows, lastKnown);
                uncounted |= lastKnown == 0;
                if (owner.number() < counts.size()) {
                    counts.set(owner.number(), lastKnown);
                }
            } else if (own.withholds(owner.keys())) {
                missing += rows;
            } else {
                shown += rows;
            }
        }
        double ofRows = missing == 0 ? 1 : (double) shown / (shown + missing);
        double ofInputs =
                flaws.stream().mapToDouble(InputFlaw.Withheld::coverage).min().orElse(1);
        return new Coverage(
                own.withheld(),
                counts,
                own.inherited(),
                own.silent(),
                Math.min(own.share(), uncounted ? ofRows * ofInputs : ofRows));
    }

    private static long rowsOf(PartitionEntry partition, Coverage coverage) {
        List<Long> counts = coverage.rowCounts();
        return partition.number() < counts.size() ? Math.max(0, counts.get(partition.number())) : 0;
    }
}
