package io.surety.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of its group.
 *
 * @param members the committed voting members
 * @param waitingFor why this replica is not yet a current copy, with or without a vote; null once it is
 * @param lowDisks the voters whose disks are nearly full. Only a leader knows.
 * @param waitingForHeap the voters that take no entries for want of heap. Only a leader knows.
 */
public record GroupStatus(
        @Nullable String leader,
        long term,
        List<String> members,
        @Nullable String waitingFor,
        List<String> lowDisks,
        List<String> waitingForHeap) {}
