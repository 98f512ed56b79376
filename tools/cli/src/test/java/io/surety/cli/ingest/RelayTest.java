package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RelayTest {
    private static final StreamSchema SCHEMA = schema(4000);

    private final BlockingQueue<Long> told = new LinkedBlockingQueue<>();
    private volatile long nowSecond = 100;
    private volatile StreamSchema present = SCHEMA;
    private Relay relay = relay(false);

    private static StreamSchema schema(long latenessMs) {
        return new StreamSchema(
                List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("id", ColumnType.BIGINT)),
                0,
                List.of(1),
                -1,
                1000,
                null,
                latenessMs,
                10_000,
                600_000);
    }

    private Relay relay(boolean awaited) {
        return new Relay(
                SCHEMA,
                () -> CompletableFuture.completedFuture(present),
                awaited,
                () -> Instant.ofEpochSecond(nowSecond),
                time -> told.add(time.getEpochSecond()));
    }

    private void sendEachAlone(long... seconds) {
        for (long second : seconds) {
            sendRowOf(second);
            relay.noteEmpty();
        }
    }

    /** Returns once its reader waits for the first byte. */
    private CompletableFuture<InputStream> open(Stalled pipe) throws InterruptedException {
        CompletableFuture<InputStream> text = new CompletableFuture<>();
        Thread.ofVirtual().start(() -> {
            try {
                text.complete(relay.textOf(pipe));
            } catch (IOException e) {
                text.completeExceptionally(e);
            }
        });
        pipe.reading.acquire();
        return text;
    }

    private void sendRowOf(long second) {
        ReadingBatch rows = new ReadingBatch(SCHEMA, 1);
        rows.longs(0)[rows.addRow()] = second * 1000;
        relay.noteSent(rows);
    }

    @Test
    void anEmptyMomentDeclaresNeitherPastTheLastRowsNorPastTheClock() {
        relay.noteEmpty();
        List.of(50, 50, 50).forEach(this::sendRowOf);
        assertThat(told).isEmpty();
        relay.noteEmpty();
        relay.noteEmpty();
        sendEachAlone(105, 105, 105, 105);
        assertThat(told).containsExactly(48L, 98L);
    }

    @Test
    void aDeviceWithAWrongClockNeitherGivesUpABacklogNorHoldsIt() {
        sendEachAlone(3700, 3700, 3700, 50, 50, 99, 50, 3701, 1);
        assertThat(told).containsExactly(48L);
        nowSecond = 102;
        sendEachAlone(60, 60, 1, 60);
        assertThat(told).containsExactly(48L, 58L);
    }

    @Test
    void itGoesByThePresentLateness() {
        present = schema(20_000);
        sendEachAlone(50, 50, 50);
        present = schema(2000);
        sendEachAlone(51, 51, 51, 51);
        assertThat(told).containsExactly(40L, 50L);
    }

    @Test
    void aPipeThatIsWaitedForIsNotQuietBeforeItsFirstByte() throws Exception {
        relay = relay(true);
        Stalled pipe = new Stalled();
        CompletableFuture<InputStream> text = open(pipe);
        nowSecond = 110;
        pipe.awaitLooks();
        pipe.awaitLooks();
        assertThat(told).isEmpty();
        pipe.woken.complete(null);
        text.get().close();
    }

    @Test
    void aQuietPipeFollowsTheClockUnlessItHasBytesThatItsReaderHasYetToSee() throws Exception {
        Stalled pipe = new Stalled();
        CompletableFuture<InputStream> text = open(pipe);
        nowSecond = 110;
        assertThat(told.take()).isEqualTo(108);

        pipe.bytes = 20;
        pipe.awaitLooks();
        nowSecond = 120;
        pipe.awaitLooks();
        assertThat(told).isEmpty();
        pipe.woken.complete(null);
        text.get().close();
        assertThat(pipe.firstLength).as("a wait takes no whole row").isOne();
    }

    @Test
    void aGzippedPipeIsRefused() {
        assertThatIOException()
                .isThrownBy(() -> relay.textOf(new ByteArrayInputStream(new byte[] {0x1f, (byte) 0x8b, 8, 0})))
                .withMessageContaining("gzip -dc");
    }

    /** A pipe whose reader is slow to wake. */
    private static final class Stalled extends ByteArrayInputStream {
        final Semaphore reading = new Semaphore(0);
        final Semaphore looks = new Semaphore(0);
        final CompletableFuture<Void> woken = new CompletableFuture<>();
        volatile int bytes;
        volatile int firstLength;

        Stalled() {
            super("ts,id\n".getBytes(UTF_8));
        }

        void awaitLooks() throws InterruptedException {
            looks.drainPermits();
            looks.acquire(2);
        }

        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized")
        public int available() {
            looks.release();
            return woken.isDone() ? super.available() : bytes;
        }

        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized")
        public int read(byte[] into, int offset, int length) {
            firstLength = firstLength == 0 ? length : firstLength;
            reading.release();
            woken.join();
            return super.read(into, offset, length);
        }
    }
}
