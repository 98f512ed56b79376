package io.surety.consensus.model;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A group's membership.
 *
 * @param index the log entry that set it, or 0 for the founders
 * @param all the voters, and the learners that are catching up to become voters
 */
public record Members(long index, List<String> all, List<String> voters) implements Entry.Content {
    public static Members founders(List<String> founders) {
        return new Members(0, founders, founders);
    }

    public int majority() {
        return voters.size() / 2 + 1;
    }

    public void write(ByteWriter out) {
        out.putVarint(index);
        writeNodes(all, out);
        writeNodes(voters, out);
    }

    public static Members read(ByteReader in) {
        return new Members(in.getVarint(), readNodes(in), readNodes(in));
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
