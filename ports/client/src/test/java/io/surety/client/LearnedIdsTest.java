package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.merge.Send;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.NumberedWriter.Written;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LearnedIdsTest {
    private static final int MOST_BYTES = 1 << 20;
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("home", ColumnType.VARCHAR),
                    new Column("plug", ColumnType.BIGINT)),
            0,
            List.of(1, 2),
            -1,
            1,
            null,
            0,
            0,
            100_000);

    private final LearnedIds ids = new LearnedIds(SCHEMA, MOST_BYTES);

    @Test
    void aKeyKeepsItsIdWhileItReportsToOnePartition() {
        assertThat(send(keyed(0, 0, 10)).numbered()).isZero();
        assertThat(send(keyed(70, 0, 5)).numbered()).isEqualTo(5);
        assertThat(send(keyed(140, 0, 10)).numbered()).isEqualTo(5);
        assertThat(ids.encode(keyed(141, 0, 10), 1).numbered()).isZero();
    }

    @Test
    void aHandleProvesTheSameKeyAsItsColumns() {
        KeyHandle handle = handleOf(3);
        assertThat(ReadingBatch.decode(
                                SCHEMA,
                                send(with(handle, new Outgoing(SCHEMA, 1, false, new Position(0, 0), 0)))
                                        .bytes())
                        .keyOf(0))
                .containsExactly("home 3", 3L);
        var _ = send(keyed(0, 3, 4));

        byte[] byHandle = send(with(handle, new Outgoing(SCHEMA, 1, false, new Position(0, 0), 0)))
                .bytes();
        assertThat(NumberedFormat.isNumbered(byHandle)).isTrue();
        assertThat(byHandle).isEqualTo(send(keyed(0, 3, 4)).bytes());
    }

    @Test
    void aKeyThatIsAStrangerInOneRowIsOneInAllSoThatItsFirstRowStillWins() {
        var _ = send(keyed(0, 0, 2));
        Outgoing batch = with(handleOf(0), new Outgoing(SCHEMA, 1, false, new Position(0, 0), 0));
        ReadingBatch later = keyed(0, 0, 2).readings;
        batch.add(new Send(2, false), later, new int[] {0, 1}, 0, 2);

        assertThat(IntStream.range(0, 3).map(ids.encode(batch, 0).sourceRow())).containsExactly(2, 0, 1);
    }

    @Test
    void staleIdsAreForgottenAndTheirKeysSent() {
        KeyHandle handle = handleOf(7);
        var _ = send(with(handle, keyed(0, 0, 3)));
        Outgoing batch = with(handle, keyed(0, 0, 2));
        assertThat(ids.encode(batch, 0).numbered()).isEqualTo(3);

        assertThat(ReadingBatch.decode(SCHEMA, ids.forgetAndEncode(batch, 0).bytes())
                        .keyOf(2))
                .containsExactly("home 7", 7L);
        assertThat(ids.encode(with(handle, keyed(0, 0, 3)), 0).numbered()).isOne();
    }

    @Test
    void itsMemoryPassesFromSilentKeysToNewOnes() {
        for (int fleet = 0; fleet < 5; fleet++) {
            var _ = send(keyed(100L * fleet, 30_000 * fleet, 30_000 * (fleet + 1)));
        }
        assertThat(send(keyed(401, 120_000, 150_000)).numbered()).isEqualTo(30_000);
        assertThat(ids.heapBytes()).isLessThanOrEqualTo(MOST_BYTES);
    }

    @Test
    void keysThatDoNotFitAreAllSentInFullForAnHour() {
        var _ = send(keyed(0, 0, 100_000));
        assertThat(ids.areWantedFor(keyed(1, 0, 10))).isFalse();
        assertThat(ids.areWantedFor(with(handleOf(1), keyed(1, 0, 10)))).isTrue();
        assertThat(ids.heapBytes()).isLessThan(MOST_BYTES / 100);

        var _ = send(keyed(3600, 0, 10));
        assertThat(send(keyed(3601, 0, 10)).numbered()).isEqualTo(10);
    }

    /** Each stranger is told its plug as its id. */
    private Written send(Outgoing batch) {
        Written written = ids.encode(batch, 0);
        ids.learn(
                batch,
                0,
                written,
                IntStream.range(written.numbered(), batch.size())
                        .map(row -> (int)
                                batch.readings.longs(2)[written.sourceRow().applyAsInt(row)])
                        .toArray());
        return written;
    }

    private static Outgoing keyed(long second, int fromPlug, int toPlug) {
        Outgoing batch = new Outgoing(SCHEMA, 1, false, new Position(0, 0), 0);
        ReadingBatch rows = new ReadingBatch(SCHEMA, 1);
        IntStream.range(fromPlug, toPlug)
                .forEach(plug -> Rows.add(rows, Instant.ofEpochSecond(second), "home " + plug, plug));
        batch.add(
                new Send(rows.size(), false),
                rows,
                IntStream.range(0, rows.size()).toArray(),
                0,
                rows.size());
        return batch;
    }

    private static Outgoing with(KeyHandle handle, Outgoing batch) {
        ReadingBatch row = new ReadingBatch(SCHEMA, 1);
        row.resize(1);
        batch.add(new Send(1, false), row, new KeyHandle[] {handle}, new int[] {0}, 0, 1);
        return batch;
    }

    private static KeyHandle handleOf(int plug) {
        return new KeyHandle(List.of(ColumnType.VARCHAR, ColumnType.BIGINT), Rows.ofKey(SCHEMA, " home " + plug, plug));
    }
}
