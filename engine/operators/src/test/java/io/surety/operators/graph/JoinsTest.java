package io.surety.operators.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.History;
import io.surety.query.graph.Join;
import io.surety.query.graph.OperatorSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Small joins worked by hand, which give the same bytes from any start. */
class JoinsTest {
    private static final Column TIME = new Column("ts", ColumnType.TIMESTAMP);
    private static final Column HOME = new Column("home", ColumnType.BIGINT);
    private static final Column FEEDER = new Column("feeder", ColumnType.VARCHAR);
    private static final StreamSchema LEFT =
            FlatRows.schemaOf(List.of(TIME, HOME, new Column("has home", ColumnType.BOOLEAN)), List.of(1));
    private static final StreamSchema PLACED = FlatRows.schemaOf(List.of(TIME, HOME, FEEDER), List.of(1));
    private static final StreamSchema TABLE =
            new StreamSchema(PLACED.columns(), 0, List.of(1), -1, 1, null, 0, 0, 0, StreamSchema.Kind.TABLE);

    @Test
    void aReadingSeesTheTableAsOfItsOwnMillisecond() {
        List<Delivery.Piece> changes =
                pieces(TABLE, "0 1 a", "0 2 x", "2100 1 b", "2200 1 ", "2300 1 c", "2400 2 ", "5000 3 y", "6000 2 z");
        OperatorSpec spec = new OperatorSpec.TableJoin(
                join(false), false, TABLE, List.of(FlatRows.TIME, FlatRows.valueOf(1), FlatRows.valueOf(2)));
        RestartHarness harness = new RestartHarness(start -> OperatorTypes.start(spec, start), 0, 9)
                .edge(
                        History.NONE,
                        pieces(
                                LEFT,
                                "2099 1 1",
                                "2100 1 1",
                                "2250 1 1",
                                "2300 1 1",
                                "2399 2 1",
                                "2400 2 1",
                                "4000 2 1",
                                "4999 3 1",
                                "7000 1 1",
                                "7000 2 1",
                                "7000 3 1",
                                "7000 3 0"))
                .table(changes);
        assertThat(rowsOf(harness))
                .containsExactlyInAnyOrder(
                        "2099 1 a", "2100 1 b", "2300 1 c", "2399 2 x", "7000 1 c", "7000 2 z", "7000 3 y");
    }

    @Test
    void rowsMatchOnlyWithinTheirSlideAndNeverOnANull() {
        RestartHarness harness = new RestartHarness(
                        start -> OperatorTypes.start(new OperatorSpec.KeyJoin(join(true)), start), 0, 5)
                .edge(History.NONE, pieces(LEFT, "999 0 1", "999 0 0", "999 1 1", "2999 0 1", "2999 1 1"))
                .edge(History.NONE, pieces(PLACED, "999 0 a", "1999 0 b", "2999 1 c"));
        assertThat(rowsOf(harness)).containsExactly("999 0 a", "999 0 ", "999 1 ", "2999 0 ", "2999 1 c");
    }

    private static Join join(boolean outer) {
        return new Join(
                new Join.Side(LEFT, List.of(1), List.of(2)),
                new Join.Side(PLACED, List.of(1), List.of()),
                outer,
                List.of(0, 1, 5),
                PLACED);
    }

    private static List<Delivery.Piece> pieces(StreamSchema schema, String... rows) {
        List<Delivery.Piece> pieces = new ArrayList<>();
        for (String row : rows) {
            String[] cells = row.split(" ", -1);
            ReadingBatch batch = new ReadingBatch(schema, 1);
            batch.resize(1);
            for (int column = 0; column < cells.length; column++) {
                if (batch.strings(column).length > 0) {
                    batch.strings(column)[0] = cells[column];
                } else {
                    batch.longs(column)[0] = Long.parseLong(cells[column]);
                }
            }
            pieces.add(new Delivery.Piece(StreamSchema.slideOf(batch.latestMs()), 0, Parcel.encode(List.of(batch))));
        }
        return pieces;
    }

    private static Stream<String> rowsOf(RestartHarness harness) {
        return harness.check().stream()
                .flatMap(item -> Parcel.decode(PLACED, item.value()).stream())
                .flatMap(batch -> IntStream.range(0, batch.size())
                        .mapToObj(
                                row -> batch.longs(0)[row] + " " + batch.longs(1)[row] + " " + batch.strings(2)[row]));
    }
}
