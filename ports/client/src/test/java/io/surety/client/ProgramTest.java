package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ProgramTest {
    private final PlayedCluster host = new PlayedCluster(1, 1);
    private final Program program = new Program(OutboxTest.SCHEMA, host);

    @Test
    void oneThatKeepsUpIsNotBehindThoughItsRoomIsAlwaysFull() {
        sendThroughAFullRoom(send -> send % 5 == 0 ? 15_000 : 100);

        assertThat(lagMs()).as("the age of the median of its last sends").isEqualTo(1_000);
    }

    @Test
    void oneWhoseReadingsAreOldIsAsFarBehindAsItHasWaited() {
        sendThroughAFullRoom(send -> send % 5 == 0 ? 0 : 100L * send);

        assertThat(lagMs()).isEqualTo(8_000);
    }

    /** Each send waits for 100 ms, and its readings have some age. */
    private void sendThroughAFullRoom(IntToLongFunction ageMs) {
        for (int send = 1; send <= 80; send++) {
            program.roomLag().beginWait(host.nowNs());
            host.advance(100);
            program.roomLag().endWait(host.nowNs());
            ReadingBatch batch = new ReadingBatch(OutboxTest.SCHEMA, 1);
            batch.longs(0)[batch.addRow()] = host.wallMs() - ageMs.applyAsLong(send);
            program.offered(batch, host.nowNs());
        }
    }

    private long lagMs() {
        return (host.nowNs() - program.position(host.nowNs()).offeredNs()) / 1_000_000;
    }
}
