package io.surety.dataflow.load;

import io.surety.mesh.Codec;
import java.util.List;
import java.util.SortedMap;

/**
 * What a node tells the controller of its work since it was last asked.
 *
 * @param version of the control state that it acts on
 * @param busy from 0 to 1: the share of its cores in use, or of its busiest worker's time if that is more
 * @param mostKeyBytes the heap that the keys of all its partitions may take
 * @param replicas by the name of their part
 * @param taskCores how many workers each task's keyed operators occupy, by task id
 * @param lowerShares the part of {@code busy} in which only work that goes after a task was waiting, by task id
 */
public record NodeLoad(
        long version,
        int cores,
        double busy,
        long mostKeyBytes,
        DiskWatch.State disk,
        SortedMap<String, Replica> replicas,
        SortedMap<Long, Double> taskCores,
        SortedMap<Long, Double> lowerShares) {
    private static final Codec<SortedMap<String, Replica>> REPLICAS = Codec.STRING.mapTo(new Codec<>(
            (out, replica) -> {
                out.putVarint(replica.weight.work())
                        .putVarint(replica.weight.historySeconds())
                        .putVarint(replica.weight.heapBytes())
                        .putVarint(replica.weight.keyBytes());
                Codec.STRING
                        .list()
                        .write(out.putBoolean(replica.ready).putBoolean(replica.shortOfHeap), replica.voters);
            },
            in -> new Replica(
                    new Weight(in.getVarint(), in.getVarint(), in.getVarint(), in.getVarint()),
                    in.getBoolean(),
                    in.getBoolean(),
                    Codec.STRING.list().read(in))));
    private static final Codec<SortedMap<Long, Double>> TASKS = Codec.LONG.mapTo(Codec.DOUBLE);

    public static final Codec<NodeLoad> CODEC = new Codec<>(
            (out, load) -> {
                Codec.DOUBLE.write(out.putVarint(load.version).putVarint(load.cores), load.busy);
                out.putVarint(load.mostKeyBytes).putVarint(load.disk.ordinal());
                REPLICAS.write(out, load.replicas);
                TASKS.write(out, load.taskCores);
                TASKS.write(out, load.lowerShares);
            },
            in -> new NodeLoad(
                    in.getVarint(),
                    in.getCount(Integer.MAX_VALUE),
                    Codec.DOUBLE.read(in),
                    in.getVarint(),
                    DiskWatch.State.values()[in.getCount(DiskWatch.State.values().length - 1)],
                    REPLICAS.read(in),
                    TASKS.read(in),
                    TASKS.read(in)));

    /**
     * One replica.
     *
     * @param ready whether it is a full, current copy: it votes, holds its feeds whole and has its operators loaded
     * @param shortOfHeap whether some of its operators are stopped for that reason
     * @param voters its group's committed members; none where there is no group
     */
    public record Replica(Weight weight, boolean ready, boolean shortOfHeap, List<String> voters) {
        public Replica(Weight weight, boolean ready, List<String> voters) {
            this(weight, ready, false, voters);
        }
    }
}
