package io.surety.cluster.past;

import io.surety.api.PastLines;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.Doubt;
import io.surety.control.catalog.StreamEntry;
import io.surety.ingest.past.Wanted;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The time that restores and removals have given up, or that is in doubt, as far as it matters to a read. */
final class LostTime {
    private LostTime() {}

    static PastLines.@Nullable Gap of(Backups backups, long streamId, Wanted wanted) {
        List<Backups.Gap> gaps = backups.gaps().stream()
                .filter(gap -> gap.streamId() == streamId && gap.from() < wanted.through())
                .filter(gap -> wanted.after() < gap.to() || (wanted.standing() && lingers(backups, gap, wanted)))
                .toList();
        return gaps.isEmpty()
                ? null
                : new PastLines.Gap(
                        gaps.stream().mapToLong(Backups.Gap::from).min().orElseThrow(),
                        gaps.stream().mapToLong(Backups.Gap::to).max().orElseThrow());
    }

    static List<PastLines.Doubt> doubts(Backups backups, StreamEntry stream, Wanted wanted) {
        return backups.doubts().stream()
                .filter(doubt -> doubt.subject() == stream.id() && doubt.cause().isOfASource())
                .filter(doubt -> doubt.from() < wanted.through() && wanted.after() < doubt.lastSlide())
                .map(doubt -> new PastLines.Doubt(doubt.cause().wireName(), stream.name(), doubt.from(), doubt.to()))
                .toList();
    }

    /** How many gaps a stream has. Each new one may have given some slides other readings. */
    static long count(Backups backups, long streamId) {
        return backups.gaps().stream().filter(gap -> gap.streamId() == streamId).count();
    }

    /** A table's lost change is missing from its later rows too, until its user confirms that it is whole. */
    private static boolean lingers(Backups backups, Backups.Gap gap, Wanted wanted) {
        Backups.LostChange lost = gap.doubt();
        if (lost != null) {
            return lost.confirmedFrom() == null || wanted.after() < lost.confirmedFrom();
        }
        return backups.doubts().stream()
                .filter(doubt -> doubt.subject() == gap.streamId() && doubt.cause() == Doubt.Cause.RESTORED_TABLE)
                .anyMatch(doubt -> doubt.from() <= gap.to() && wanted.after() < doubt.lastSlide());
    }
}
