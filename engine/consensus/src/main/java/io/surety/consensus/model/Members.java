package io.surety.consensus.model;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A group's membership.
 *
 * @param index the log entry that set it, or 0 for the founders
 * @param all the voters, and the learners that are catching up to become voters
 * @param swap while one of an odd number of voters is replaced, that one and its replacement; otherwise empty
 */
public record Members(long index, List<String> all, List<String> voters, List<String> swap) implements Entry.Content {
    public static Members founders(List<String> founders) {
        return new Members(0, founders, founders, List.of());
    }

    /**
     * Whether the voters that pass a test may decide. In a swap that takes a majority of the old voters and one of the new, so
     * the two may fail together, as in one zone.
     */
    public boolean haveQuorum(Predicate<String> test) {
        int passed = 0;
        int staying = 0;
        for (String voter : voters) {
            if (test.test(voter)) {
                passed++;
                staying += swap.contains(voter) ? 0 : 1;
            }
        }
        return 2 * passed > voters.size() || (!swap.isEmpty() && 2 * staying == voters.size());
    }

    /** Whether every quorum of the next members meets every quorum of these. */
    public boolean mayBecome(Members next) {
        List<String> changed = Stream.concat(voters.stream(), next.voters.stream())
                .filter(node -> voters.contains(node) != next.voters.contains(node))
                .toList();
        return changed.size() <= 1 && (swap.isEmpty() || swap.containsAll(changed));
    }

    /** Leaves out the swap, which stored formats gained later. */
    public void write(ByteWriter out) {
        out.putVarint(index);
        writeNodes(all, out);
        writeNodes(voters, out);
    }

    public static Members read(ByteReader in) {
        return new Members(in.getVarint(), readNodes(in), readNodes(in), List.of());
    }

    void writeSwap(ByteWriter out) {
        writeNodes(swap, out);
    }

    Members readSwap(ByteReader in) {
        return new Members(index, all, voters, readNodes(in));
    }

    private static void writeNodes(List<String> nodes, ByteWriter out) {
        out.putVarint(nodes.size());
        nodes.forEach(out::putString);
    }

    private static List<String> readNodes(ByteReader in) {
        List<String> nodes = new ArrayList<>();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            nodes.add(in.getString());
        }
        return List.copyOf(nodes);
    }
}
