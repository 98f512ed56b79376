package io.surety.operators.graph;

import static io.surety.query.plan.Operator.DECODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.expression.Readings;
import io.surety.operators.expression.Vector;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.protocol.NullCodes;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.History;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.plan.Expression;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Tiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RekeyTest {
    private static final Column TIME = new Column("ts", ColumnType.TIMESTAMP);
    private static final Column HOME = new Column("home", ColumnType.BIGINT);
    private static final Column PLUG = new Column("plug", ColumnType.VARCHAR);
    private static final Column LOAD = new Column("load", ColumnType.BIGINT);
    private static final StreamSchema BY_HOME =
            schema(List.of(TIME, HOME, PLUG, new Column("unused", ColumnType.BIGINT), LOAD));
    private static final StreamSchema BY_PLUG = schema(List.of(TIME, PLUG, HOME, LOAD));

    @ParameterizedTest
    @CsvSource({"2000, 20", "70000, 1"})
    void everyReadingReachesTheOneRangeOfItsNewKeyWhereverItsReplicaStarted(int count, int seconds) {
        ReadingBatch sent = readings(count, seconds);
        List<Span.Item> output = rekey(sent, 25);

        List<List<Object>> received = new ArrayList<>();
        for (int part = 0; part < 3; part++) {
            HashRange keys = HashRange.ALL.part(part, 3);
            List<List<Object>> own = Parcel.within(keys, new Span(0, 25, output), BY_PLUG).items().stream()
                    .flatMap(item -> Parcel.decode(BY_PLUG, item.value()).stream())
                    .flatMap(batch -> rowsOf(batch, 0, 1, 2, 3))
                    .toList();
            assertThat(own).isNotEmpty().allMatch(row -> keys.contains(Routing.hashOf((String) row.get(1))));
            received.addAll(own);
        }
        received.sort(Comparator.comparing(row -> (Long) row.get(2)));
        assertThat(received).isEqualTo(rowsOf(sent, 0, 2, 1, 4).toList());
    }

    @Test
    void aParcelCutsALargeSlideIntoSmallBatchesAndKeepsTheirOrder() {
        ReadingBatch large = readings(ReadingBatch.MAX_ROWS + 1, 1);

        byte[] parcel = Parcel.encode(List.of(large));

        assertThat(Parcel.batchesOf(parcel)).allMatch(batch -> batch.length <= 256 << 10);
        assertThat(Parcel.decode(BY_HOME, parcel).stream()
                        .flatMap(batch -> rowsOf(batch, 1, 4))
                        .toList())
                .isEqualTo(rowsOf(large, 1, 4).toList());
    }

    @Test
    void aColumnThatAPartitionHasYetToGainIsNull() {
        SingleMachine machine = new SingleMachine(1);
        SlideLog log = SlideLog.open(machine.disk(), "blocks", machine.loop());
        BlockStore blocks = new BlockStore(BY_HOME, () -> log, 0, 1);
        blocks.addAll(readings(50, 1));
        blocks.closeThrough(1);
        StreamSchema wider = BY_HOME.withNullable(List.of(new Column("appended", ColumnType.BIGINT)));
        int column = wider.requiredColumns();

        StreamSchema wanted = FlatRows.schemaOf(FlatRows.heldColumnsOf(wider), List.of(1));
        assertThat(BlockReadings.of(blocks, 1, wanted).getFirst().longs(column))
                .containsOnly(NullCodes.codeOf(NullCodes.NULL));
        Tiles tile = blocks.read(1).tiles();
        assertThat(tile.next()).isTrue();
        Vector values = new Readings(blocks.schema(), tile, blocks.keys())
                .evaluate(
                        Expression.Call.of(DECODE, ColumnType.BIGINT, new Expression.Input(column, ColumnType.BIGINT)));
        assertThat(IntStream.range(0, 50)).noneMatch(values::hasValue);
    }

    private static List<Span.Item> rekey(ReadingBatch readings, long last) {
        SingleMachine machine = new SingleMachine(1);
        SlideLog log = SlideLog.open(machine.disk(), "blocks", machine.loop());
        BlockStore blocks = new BlockStore(BY_HOME, () -> log, 0, 1);
        blocks.addAll(readings);
        blocks.closeThrough(last);
        return new RestartHarness(start -> OperatorTypes.start(new OperatorSpec.Rekey(BY_PLUG), start), 0, last)
                .local(History.NONE, blocks)
                .check();
    }

    /** Every other second has none. */
    private static ReadingBatch readings(int count, int seconds) {
        Random random = new Random(1);
        ReadingBatch batch = new ReadingBatch(BY_HOME, count);
        for (int home = 0; home < count; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = random.nextInt(seconds) / 2 * 2_000L + random.nextInt(1_000);
            batch.longs(1)[row] = home;
            batch.strings(2)[row] = "plug " + random.nextInt(30);
            batch.longs(4)[row] = random.nextInt();
        }
        return batch;
    }

    private static Stream<List<Object>> rowsOf(ReadingBatch batch, int... columns) {
        return IntStream.range(0, batch.size()).mapToObj(row -> batch.valuesOf(row, IntStream.of(columns)));
    }

    private static StreamSchema schema(List<Column> columns) {
        return new StreamSchema(columns, 0, List.of(1, 2), -1, 1_000_000_000, null, 1_000, 10_000, 60_000);
    }
}
