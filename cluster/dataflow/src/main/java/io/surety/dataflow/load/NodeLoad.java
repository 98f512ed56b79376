package io.surety.dataflow.load;

import io.surety.mesh.Codec;
import java.util.List;
import java.util.SortedMap;

/**
 * What a node tells the controller of its work since it was last asked.
 *
 * @param version of the control state that it acts on
 * @param busy from 0 to 1: the share of its cores in use, or of its busiest worker's time if that is more
 * @param machineIdle the idle cores that it could use, as a share of its own
 * @param mostKeyBytes the heap that the keys of all its partitions may take
 * @param replicas by the name of their part
 * @param taskCores how many workers each task's keyed operators occupy, by task id
 * @param lowerShares the part of {@code busy} in which only work that goes after a task was waiting, by task id
 */
public record NodeLoad(
        long version,
        int cores,
        double busy,
        double machineIdle,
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
                        .putVarint(replica.weight.keyBytes())
                        .putVarint(replica.weight.splitBytes());
                Codec.STRING
                        .list()
                        .write(out.putBoolean(replica.ready).putByte(replica.operators.ordinal()), replica.voters);
            },
            in -> new Replica(
                    new Weight(in.getVarint(), in.getVarint(), in.getVarint(), in.getVarint(), in.getVarint()),
                    in.getBoolean(),
                    Operators.values()[in.getCount(Operators.values().length - 1)],
                    Codec.STRING.list().read(in))));
    private static final Codec<SortedMap<Long, Double>> TASKS = Codec.LONG.mapTo(Codec.DOUBLE);

    public static final Codec<NodeLoad> CODEC = new Codec<>(
            (out, load) -> {
                Codec.DOUBLE.write(out.putVarint(load.version).putVarint(load.cores), load.busy);
                Codec.DOUBLE.write(out, load.machineIdle);
                out.putVarint(load.mostKeyBytes).putVarint(load.disk.ordinal());
                REPLICAS.write(out, load.replicas);
                TASKS.write(out, load.taskCores);
                TASKS.write(out, load.lowerShares);
            },
            in -> new NodeLoad(
                    in.getVarint(),
                    in.getCount(Integer.MAX_VALUE),
                    Codec.DOUBLE.read(in),
                    Codec.DOUBLE.read(in),
                    in.getVarint(),
                    DiskWatch.State.values()[in.getCount(DiskWatch.State.values().length - 1)],
                    REPLICAS.read(in),
                    TASKS.read(in),
                    TASKS.read(in)));

    /** How a replica's operators stand, if it runs any. */
    public enum Operators {
        RUNNING,
        /** It had only been copying their output, and is loading them. */
        WARMING,
        SHORT_OF_HEAP
    }

    /**
     * One replica.
     *
     * @param ready whether it is a full, current copy: it votes, holds its feeds whole and has loaded the operators that are relied on
     * @param voters its group's committed members; none where there is no group
     */
    public record Replica(Weight weight, boolean ready, Operators operators, List<String> voters) {
        public Replica(Weight weight, boolean ready, List<String> voters) {
            this(weight, ready, Operators.RUNNING, voters);
        }
    }
}
