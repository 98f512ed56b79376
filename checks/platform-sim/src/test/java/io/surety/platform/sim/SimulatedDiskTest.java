package io.surety.platform.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.DiskFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static final byte[] DATA = "x".repeat(2_000).getBytes(UTF_8);

    @Test
    void powerLossKeepsWhatWasForcedAndMayDoAnythingToTheRest() {
        Set<String> outcomes = new TreeSet<>();
        for (int seed = 0; seed < 100; seed++) {
            SingleMachine machine = new SingleMachine(seed);
            DiskFile file = machine.disk().open("d/file");
            file.write(0, DATA, 0, 1_000);
            CompletableFuture<Void> forced = file.force();
            file.write(1_000, DATA, 0, 1_000);
            machine.await(forced);
            machine.disk().open("d/unforced").close();
            machine.await(machine.disk().replace("deleted", DATA));
            machine.disk().delete("deleted");

            machine.restart();
            assertThat(machine.disk().read("d/file")).isEqualTo(DATA);
            machine.powerCycle();
            byte[] left = machine.disk().read("d/file");
            assertThat(left).as("seed %d", seed).startsWith(Arrays.copyOf(DATA, 1_000));
            outcomes.add(left.length == 1_000 ? "dropped" : Arrays.equals(left, DATA) ? "kept" : "torn");
            outcomes.add(machine.disk().read("d/unforced") == null ? "vanished" : "stayed");
            outcomes.add(machine.disk().read("deleted") == null ? "gone" : "back");
        }
        assertThat(outcomes).containsExactly("back", "dropped", "gone", "kept", "stayed", "torn", "vanished");
    }

    @Test
    void listsAndDeletesTrees() {
        SingleMachine machine = new SingleMachine(1);
        for (String path : new String[] {"a/b/1", "a/b/2", "a/c", "a-x", "ab/d"}) {
            machine.disk().open(path).close();
        }
        assertThat(machine.disk().list("")).containsExactly("a", "a-x", "ab");
        assertThat(machine.disk().list("a")).containsExactly("b", "c");
        machine.disk().delete("a");
        assertThat(machine.diskFaults().paths()).containsExactly("a-x", "ab/d");
    }

    @Test
    void faultsStrike() {
        SingleMachine machine = new SingleMachine(1);
        machine.await(machine.disk().replace("file", DATA));
        SimulatedDisk.Copy backup = machine.diskFaults().copy();
        machine.diskFaults().flipByte("file");
        assertThat(machine.disk().read("file")).hasSameSizeAs(DATA).isNotEqualTo(DATA);
        machine.diskFaults().restore(backup);
        assertThat(machine.disk().read("file")).isEqualTo(DATA);

        DiskFile file = machine.disk().open("file");
        machine.diskFaults().fill(10);
        assertThatThrownBy(() -> file.write(2_000, DATA, 0, 11)).isInstanceOf(UncheckedIOException.class);
        machine.diskFaults().hangForces(5_000);
        machine.await(file.force());
        assertThat(machine.simulation().elapsedMs()).isGreaterThanOrEqualTo(5_000);
    }
}
