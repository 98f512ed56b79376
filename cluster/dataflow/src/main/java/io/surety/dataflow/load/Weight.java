package io.surety.dataflow.load;

/**
 * What a replica asks of a node, in quantities that are the same on any machine at any moment. Measured CPU is not: it
 * varies with the neighbours, and rises with the very moves that it would be used to choose.
 *
 * @param work for each second, in bytes of stored readings, each counted once more for every two keyed tasks
 * @param historySeconds how many seconds of its readings a move would have to copy and load
 * @param heapBytes what a value range's distinct values take. For a partition, the greater of what its open readings take
 *     and what its keys count as, with what their tasks need
 * @param keyBytes the latter alone, which no spill makes smaller
 * @param splitBytes the heap that a partition's keys and a table's rows take until it is deleted, and again at its children
 */
public record Weight(long work, long historySeconds, long heapBytes, long keyBytes, long splitBytes) {
    public static final Weight NONE = new Weight(0, 0, 0, 0);

    /** Copying and loading a second of history costs about what this share of a second's imbalance does. */
    private static final double COST_OF_HISTORY = 1 / 20.0;

    /** The history of a partition that has fallen silent would otherwise seem endless. */
    private static final long MOST_HISTORY_SECONDS = 7_200;

    public Weight(long work, long historySeconds, long heapBytes, long keyBytes) {
        this(work, historySeconds, heapBytes, keyBytes, 0);
    }

    /** A value range asks only for heap, since its work is evened out by moving boundaries. */
    public static Weight ofRange(long heapBytes) {
        return new Weight(0, 0, heapBytes, 0);
    }

    /** For how long an imbalance of one part must last before copying this one is worth it. */
    public double paybackSeconds() {
        return COST_OF_HISTORY * (double) Math.min(MOST_HISTORY_SECONDS, historySeconds);
    }
}
