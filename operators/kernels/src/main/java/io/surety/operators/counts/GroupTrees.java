package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.util.Map;
import java.util.TreeMap;

/** A prefix-count tree for each group that has readings. */
final class GroupTrees {
    /** What a pair and a group cost, in updates of a histogram. */
    static final int WORK_PER_PAIR = 25;

    private static final int WORK_PER_GROUP = 100;
    /** A map entry and a key. */
    private static final int ENTRY_BYTES = 40 + 16;

    static final int LEAST_BYTES_PER_GROUP = ENTRY_BYTES + HeapSize.ARRAY_HEADER + 8 + ValueTree.LEAST_BYTES;

    private final Map<GroupKey, ValueTree> trees = new TreeMap<>();
    private final Leaves codec = new Leaves();
    private final Pairs scratch = new Pairs();
    private final ValueTree empty = new ValueTree(codec);
    private long treeBytes;
    private long total;

    /** As {@link CountTree#apply}. */
    long apply(byte[] slide, int sign) {
        long work = 0;
        GroupedCounts.Reader reader = new GroupedCounts.Reader(slide);
        for (GroupKey key = reader.key(); key != null; key = reader.advance()) {
            applyScratch(key, reader.readInto(scratch).times(sign));
            work += WORK_PER_GROUP + (long) WORK_PER_PAIR * scratch.size;
        }
        scratch.trim();
        return work;
    }

    private void applyScratch(GroupKey key, Pairs changes) {
        ValueTree tree = trees.computeIfAbsent(key, _ -> new ValueTree(codec));
        count(key, tree, -1);
        tree.apply(changes);
        count(key, tree, 1);
        if (tree.total() == 0) {
            trees.remove(key);
        }
    }

    private void count(GroupKey key, ValueTree tree, int sign) {
        total += sign * tree.total();
        treeBytes += tree.total() == 0 ? 0 : sign * (ENTRY_BYTES + HeapSize.of(key.bytes()) + tree.heapBytes());
    }

    Ranks of(GroupKey group) {
        return trees.getOrDefault(group, empty);
    }

    long total() {
        return total;
    }

    GroupTable readingsByGroup() {
        GroupTable.Builder table = new GroupTable.Builder();
        trees.forEach((key, tree) -> table.add(key, tree.total()));
        return table.build();
    }

    long heapBytes() {
        return treeBytes + codec.heapBytes() + scratch.heapBytes();
    }

    void write(ByteWriter out) {
        out.putVarint(trees.size());
        trees.forEach((key, tree) -> tree.write(out.putBytes(key.bytes())));
    }

    static GroupTrees read(ByteReader in) {
        GroupTrees read = new GroupTrees();
        for (int groups = in.getCount(in.remaining()); groups > 0; groups--) {
            GroupKey key = new GroupKey(in.getBytes());
            ValueTree tree = ValueTree.read(in, read.codec);
            read.trees.put(key, tree);
            read.count(key, tree, 1);
        }
        return read;
    }
}
