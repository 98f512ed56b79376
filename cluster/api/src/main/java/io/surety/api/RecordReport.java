package io.surety.api;

import java.util.List;
import java.util.SortedMap;

/**
 * How contracts were kept, what was refused and what befell the nodes, over whole periods. Times are in epoch
 * milliseconds.
 *
 * @param streams a tally for each stream's refused readings, and one for its failed requests, if it had any
 */
public record RecordReport(
        long fromMs, long untilMs, List<Tally> tasks, List<Tally> streams, List<NodeEvent> nodeEvents) {
    /**
     * A task's results by outcome, or a stream's refusals by reason.
     *
     * @param id tells it from others that have had its name, each of which has its own tally
     * @param unit results, readings or requests
     * @param periods those in which anything was counted
     * @param incidents those that overlap the report, oldest first
     */
    public record Tally(
            String name,
            long id,
            boolean deleted,
            String unit,
            SortedMap<String, Long> counts,
            List<Period> periods,
            List<Incident> incidents) {}

    /** An hour or, for older counts, a day in UTC. */
    public record Period(long fromMs, long untilMs, SortedMap<String, Long> counts) {}

    /**
     * Results that were not kept, or refusals, that came close together for one cause.
     *
     * @param what an outcome or a reason
     */
    public record Incident(long fromMs, long untilMs, String what, long count, String cause) {}

    /** Something that the controller saw happen to a node. */
    public record NodeEvent(long atMs, String node, String event) {}
}
