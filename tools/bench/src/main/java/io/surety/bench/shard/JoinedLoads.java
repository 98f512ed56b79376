package io.surety.bench.shard;

import io.surety.reference.SavedLoads;
import java.util.List;

/** The shards' fleets, one after another, as one. */
final class JoinedLoads implements SavedLoads {
    private final List<? extends SavedLoads> parts;
    // Both by part, with the total last.
    private final int[] homesBefore;
    private final int[] plugsBefore;

    JoinedLoads(List<? extends SavedLoads> parts) {
        this.parts = parts;
        homesBefore = new int[parts.size() + 1];
        plugsBefore = new int[parts.size() + 1];
        for (int index = 0; index < parts.size(); index++) {
            SavedLoads part = parts.get(index);
            homesBefore[index + 1] = homesBefore[index] + part.homeCount();
            plugsBefore[index + 1] = plugsBefore[index] + part.firstPlug(part.homeCount());
        }
    }

    @Override
    public int homeCount() {
        return homesBefore[parts.size()];
    }

    @Override
    public int firstPlug(int home) {
        int index = 0;
        while (home > homesBefore[index + 1]) {
            index++;
        }
        return plugsBefore[index] + parts.get(index).firstPlug(home - homesBefore[index]);
    }

    @Override
    public long firstSecond() {
        return parts.getFirst().firstSecond();
    }

    @Override
    public int maxLoad() {
        return parts.getFirst().maxLoad();
    }

    @Override
    public void visit(long second, int fromPlug, int toPlug, Visitor visitor) {
        for (int index = 0; index < parts.size(); index++) {
            int from = Math.max(fromPlug, plugsBefore[index]);
            int to = Math.min(toPlug, plugsBefore[index + 1]);
            if (from < to) {
                int before = plugsBefore[index];
                parts.get(index)
                        .visit(second, from - before, to - before, (plug, load) -> visitor.visit(before + plug, load));
            }
        }
    }
}
