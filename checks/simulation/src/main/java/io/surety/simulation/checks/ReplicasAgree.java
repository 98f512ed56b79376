package io.surety.simulation.checks;

import io.surety.platform.StateWatcher;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A group's replicas have the same state after the same entry. Clients might see a difference only hours later. */
public final class ReplicasAgree implements StateWatcher {
    private static final Check CHECK = new Check(ReplicasAgree.class);

    private record Entry(String group, int term, long index) {}

    private record State(String node, long checksum) {}

    private final int everyEntries;
    private final Map<Entry, State> firstSeen = new HashMap<>();
    private long comparisons;
    private @Nullable String difference;

    public ReplicasAgree(int everyEntries) {
        this.everyEntries = everyEntries;
    }

    @Override
    public void applied(String node, String group, int term, long index, Supplier<byte[]> state) {
        if (index % everyEntries != 0 || difference != null) {
            return;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(state.get());
        State first = firstSeen.putIfAbsent(new Entry(group, term, index), new State(node, checksum.getValue()));
        if (first != null) {
            comparisons++;
            if (first.checksum != checksum.getValue()) {
                difference = "%s differs from %s after entry %d of %s".formatted(node, first.node, index, group);
            }
        }
    }

    public void check() {
        CHECK.require(difference == null, "%s", difference);
        CHECK.require(comparisons > 0, "no states were compared");
    }
}
