package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.backup.BackupIndex;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingBackupTest {
    private static final long START_MS = 1_700_000_000_000L;
    private static final String STREAM =
            "s%d: {columns: {ts: TIMESTAMP, home: BIGINT}, time: ts, key: [home], lateness: 1s, clock: manual, partitions: 1}";

    private final Grid grid = new Grid(1, 6);

    @Test
    void itStopsNoManualClockWhileAnotherStreamsPartitionIsDown() {
        grid.apply(IntStream.range(0, 12)
                .mapToObj(STREAM::formatted)
                .collect(Collectors.joining(", ", "streams: {", "}")));
        Gateway node = grid.cluster.gateway(0);
        IntStream.range(0, 12).forEach(stream -> grid.simulation.await(node.advanceClock("s" + stream, START_MS)));
        List<String> lost = List.of(grid.cluster.id(4), grid.cluster.id(5));
        String healthy = grid.cluster.status(0).streams().stream()
                .filter(stream -> !stream.partitions().getFirst().replicas().containsAll(lost))
                .findFirst()
                .orElseThrow()
                .name();
        grid.cluster.machine(4).kill();
        grid.cluster.machine(5).kill();
        grid.simulation.runFor(5_000);

        CompletableFuture<BackupIndex> backup = new BackupMachine(grid.simulation).startBackup(grid.cluster);
        for (int second = 1; second <= 20; second++) {
            grid.simulation.runFor(700);
            CompletableFuture<Void> moved = node.advanceClock(healthy, START_MS + 1_000L * second);
            grid.simulation.runFor(300);
            assertThat(moved).as("second %d", second).isCompleted();
        }
        assertThat(backup).isNotDone();

        grid.cluster.restart(4);
        grid.cluster.restart(5);
        assertThat(grid.simulation.await(backup, 120_000).items()).isNotEmpty();
    }
}
