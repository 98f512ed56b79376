package io.surety.postgres;

import org.junit.jupiter.api.Test;

class DroppedScanTest extends Fixture {
    @Test
    void aLineThatTheNodeDroppedIsNotSent() {
        results.dropsLines = true;

        refused("select count(*) from loads", "57P03");
    }
}
