package io.surety.consensus;

import java.util.Comparator;
import java.util.List;

/**
 * How far one replica's log goes.
 *
 * @param term of its last entry
 * @param voters the latest that it names, or none if they are the founders
 * @param doubted whether the replica has yet to learn that its disk has forgotten nothing
 */
public record LogSummary(int term, long index, List<String> voters, boolean doubted) {
    /** Raft's order. The furthest of some logs has every committed entry that any of them has. */
    public static final Comparator<LogSummary> BY_PROGRESS =
            Comparator.comparingInt(LogSummary::term).thenComparingLong(LogSummary::index);
}
