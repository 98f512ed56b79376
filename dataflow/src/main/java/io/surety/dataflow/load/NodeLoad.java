package io.surety.dataflow.load;

import java.util.List;
import java.util.SortedMap;

/**
 * What a node tells the controller of its work since it was last asked.
 *
 * @param version of the control state that it acts on
 * @param busy from 0 to 1: the share of its cores in use, or of its busiest worker's time if that is more
 * @param replicas by the name of their part
 * @param taskCores how many workers each task's keyed operators occupy, by task id
 * @param failures why a task's operator has stopped there, by task id
 */
public record NodeLoad(
        long version,
        int cores,
        double busy,
        SortedMap<String, Replica> replicas,
        SortedMap<Long, Double> taskCores,
        SortedMap<Long, String> failures) {

    /**
     * One replica.
     *
     * @param ready whether it is a full, current copy: it votes, holds its feeds whole and has its operators loaded
     * @param voters its group's committed members; none where there is no group
     */
    public record Replica(Weight weight, boolean ready, List<String> voters) {}
}
