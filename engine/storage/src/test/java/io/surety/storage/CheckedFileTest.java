package io.surety.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.sim.SingleMachine;
import org.junit.jupiter.api.Test;

class CheckedFileTest {
    private static final byte[] CONTENT = {1, 2, 3};

    private final SingleMachine machine = new SingleMachine(1);

    @Test
    void readsBackOnlyItsOwnVersion() {
        assertThat(CheckedFile.read(machine.disk(), "a/b", 2)).isNull();
        machine.await(CheckedFile.write(machine.disk(), "a/b", 2, CONTENT));
        machine.powerCycle();
        assertThat(CheckedFile.read(machine.disk(), "a/b", 2)).isEqualTo(CONTENT);
        assertThatThrownBy(() -> CheckedFile.read(machine.disk(), "a/b", 1)).hasMessageContaining("format version 2");
    }

    @Test
    void anyChangedByteIsDamage() {
        for (int position = 0; position < CONTENT.length + CheckedFile.ENVELOPE_BYTES; position++) {
            machine.await(CheckedFile.write(machine.disk(), "file", 1, CONTENT));
            machine.diskFaults().flipByte("file", position);
            assertThat(CheckedFile.read(machine.disk(), "file", 1)).isNull();
        }
    }

    /** A start reads snapshots and checkpoints in this way, and replaces those that are damaged. */
    @Test
    void soIsAnUnreadableSector() {
        machine.await(CheckedFile.write(machine.disk(), "file", 1, CONTENT));
        machine.diskFaults().makeUnreadable("file", 0);

        assertThat(CheckedFile.read(machine.disk(), "file", 1)).isNull();
    }
}
