package io.surety.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleCoresTest {
    private static final List<String> EARLIER = List.of(
            "cpu  30 0 0 30 0 0 0 0 0 0",
            "cpu0 10 0 0 10 0 0 0 0 0 0",
            "cpu1 10 0 0 10 0 0 0 0 0 0",
            "cpu2 10 0 0 10 0 0 0 0 0 0",
            "ctxt 5");

    /** The first core is full, the second idle or waiting for a disk, and the host has stolen half of the third. */
    private static final List<String> LATER = List.of(
            "cpu  130 0 0 160 20 0 0 50 0 0",
            "cpu0 110 0 0 10 0 0 0 0 0 0",
            "cpu1 10 0 0 90 20 0 0 0 0 0",
            "cpu2 10 0 0 60 0 0 0 50 0 0",
            "ctxt 9");

    @Test
    void onlyTheAllowedCoresCount() {
        assertThat(idleAmong(0b001)).isEqualTo(0);
        assertThat(idleAmong(0b110)).isEqualTo(1.5);
        assertThat(idleAmong(0b100)).isEqualTo(0.5);
    }

    @Test
    void allDoIfThoseAreNotKnown() {
        assertThat(idleAmong(0)).isEqualTo(1.5);
    }

    private static double idleAmong(long mask) {
        IdleCores idle = new IdleCores(BitSet.valueOf(new long[] {mask}));
        idle.read(EARLIER);
        return idle.read(LATER);
    }
}
