package io.surety.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What a sender needs to reach a stream.
 *
 * @param id never reused, even by a later stream of the same name
 * @param partitions those that take new readings, in the order of their ranges, which cover every hash
 * @param nodes the binary-protocol host:port of every node
 */
public record StreamRoute(long id, StreamSchema schema, List<Target> partitions, List<String> nodes) {
    /**
     * Where a range of keys is sent.
     *
     * @param number never reused. Readings that are sent to a partition that has since been split still arrive.
     * @param leader the binary-protocol host:port of the node believed to lead it. Any node takes any partition's
     *     readings; the leader saves a hop.
     */
    public record Target(int number, HashRange keys, String leader) {}

    /** The route of a stream whose partitions are equal, and numbered from 0. */
    public static StreamRoute even(long id, StreamSchema schema, List<String> leaders, List<String> nodes) {
        return new StreamRoute(
                id,
                schema,
                IntStream.range(0, leaders.size())
                        .mapToObj(number ->
                                new Target(number, HashRange.ALL.part(number, leaders.size()), leaders.get(number)))
                        .toList(),
                nodes);
    }

    public int partitionCount() {
        return partitions.size();
    }

    /** Gives indexes in {@link #partitions}. Worth keeping, since it builds a table. */
    public Routing routing() {
        return new Routing(partitions.stream().map(Target::keys).toList());
    }

    /** Shares out a batch's rows. The parts carry the partitions' numbers. */
    public List<ReadingBatch.Part> split(ReadingBatch batch) {
        Routing routing = routing();
        return batch.split(partitions.stream().map(Target::number).toList(), row -> routing.rangeOf(batch.hashOf(row)));
    }
}
