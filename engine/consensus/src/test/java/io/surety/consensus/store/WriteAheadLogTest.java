package io.surety.consensus.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Position;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
    private static final int SEGMENT_BYTES = 2_048;

    private Simulation sim = new Simulation(1);
    private final Map<String, StoredGroup> stored = new TreeMap<>();
    private long durableIndex;

    private SimulatedMachine machine() {
        return sim.machine("a");
    }

    private WriteAheadLog boot() {
        Platform platform = machine().boot();
        stored.clear();
        return new WriteAheadLog(platform, SEGMENT_BYTES, stored);
    }

    private void append(WriteAheadLog log, String group, long index) {
        log.append(group, index == 1 ? 0 : 1, new Entry(new Position(1, index), new Entry.Command(new byte[100])));
    }

    private void appendHurried(WriteAheadLog log, long index) {
        append(log, "g", index);
        log.afterLastRecord(() -> {
            assertThat(durableIndex).isEqualTo(index - 1);
            durableIndex = index;
        });
        log.hurry();
    }

    /** Fills segments for a group whose snapshots keep up. */
    private void churn(WriteAheadLog log, int entries) {
        for (int index = 1; index <= entries; index++) {
            append(log, "old", index);
            sim.runFor(10);
            log.release("old", index);
        }
    }

    @Test
    void filesAreUsedAgainAndTheirOldFramesStayDead() {
        WriteAheadLog log = boot();
        churn(log, 200);
        assertThat(machine().disk().paths())
                .hasSizeLessThan(6)
                .allMatch(path -> machine().disk().size(path) >= SEGMENT_BYTES);
        log.delete("old");
        sim.runFor(10);
        for (int index = 1; index <= 20; index++) {
            appendHurried(log, index);
            sim.runFor(10);
        }

        machine().kill();
        var _ = boot();

        assertThat(stored).containsOnlyKeys("g");
        assertThat(stored.get("g").entries()).hasSize(20);
    }

    @Test
    void aLowDiskGetsItsSpareFilesBack() {
        WriteAheadLog log = boot();
        append(log, "g", 1);
        for (int index = 1; index <= 150; index++) {
            append(log, "old", index);
            sim.runFor(10);
        }
        log.delete("old");
        sim.runFor(100);
        assertThat(machine().disk().paths()).hasSizeGreaterThan(8);

        log.setDiskLow(true);
        sim.runFor(100);

        assertThat(machine().disk().paths()).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void onASlowDiskAHurriedRecordWaitsForOneForce() {
        WriteAheadLog log = boot();
        machine().disk().slowForces(60, 60);
        churn(log, 300);
        for (int index = 1; index <= 10; index++) {
            appendHurried(log, index);
            sim.runFor(70);
            assertThat(durableIndex).isEqualTo(index);
            append(log, "other", index);
            sim.runFor(index * 5L);
        }
    }

    @Test
    void powerLossAmongOverlappingWritesToOldFilesLeavesNoGapAndLosesNothingDurable() {
        for (int seed = 0; seed < 300; seed++) {
            sim = new Simulation(seed);
            durableIndex = 0;
            Random random = new Random(seed);
            WriteAheadLog log = boot();
            machine().disk().slowForces(10, 60);
            churn(log, 100);
            for (int index = 1, last = 1 + random.nextInt(80); index <= last; index++) {
                appendHurried(log, index);
                sim.runFor(random.nextInt(15));
            }
            sim.requireNoHalt();
            machine().powerLoss();
            assertThat(boot().hasHoles()).as("seed %d", seed).isFalse();

            StoredGroup found = stored.getOrDefault("g", StoredGroup.empty());
            assertThat(found.last().index()).as("seed %d", seed).isGreaterThanOrEqualTo(durableIndex);
            assertThat(found.damaged()).as("seed %d", seed).isFalse();
        }
    }
}
