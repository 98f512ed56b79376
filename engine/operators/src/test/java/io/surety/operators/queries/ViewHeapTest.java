package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.operators.Globals;
import io.surety.operators.rows.NetChanges;
import io.surety.operators.rows.RowChanges;
import io.surety.operators.rows.RowView;
import io.surety.operators.rows.Selection;
import io.surety.operators.rows.ViewTooLargeException;
import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds what a view asks for against the heap that is in use, in the middle of its steps and after them. */
class ViewHeapTest {
    private static final int PARTITIONS = 2;
    private static final int ROWS_EACH = 25_000;
    private static final long NOISE_BYTES = 2 << 20;
    private static final String HOP = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)";
    private static final String DEVICES =
            "SELECT site, rack, device, SUM(load) AS s FROM HOP GROUP BY window_end, site, rack, device";
    private static final String WITH_DEVICES =
            "WITH d AS (SELECT window_end, site, rack, device, COUNT(*) AS s FROM HOP GROUP BY window_end, site, rack, device)";

    private final List<byte[]> lines = new ArrayList<>();
    private long emptyBytes;
    private long grantedBytes;
    private long mostGranted;
    private long mostUsed;
    private long measuredAtBytes;

    @ParameterizedTest
    @ValueSource(
            strings = {
                DEVICES,
                DEVICES + " ORDER BY s LIMIT 5",
                "SELECT device, COUNT(*) AS n FROM HOP GROUP BY window_end, device",
                WITH_DEVICES + ", f AS (SELECT window_end, MAX(s) AS total FROM d GROUP BY window_end)"
                        + " SELECT site, rack, device, total - s AS rest FROM d JOIN f USING (window_end)"
            })
    void aViewUsesOnlyWhatItHasAskedFor(String sql) {
        QueryPlan plan = Reading.plan(sql.replace("HOP", HOP));
        RowView view = new RowView(plan, HashRange.ALL);
        NetChanges sum = new NetChanges();
        Selection rows = view.select(List.of(), sum);
        emptyBytes = HeapChargeTest.liveBytes();
        view.growOnlyIf(bytes -> {
            // A collection at every request would take minutes.
            if (Math.abs(held(view) + bytes - measuredAtBytes) > 2 * NOISE_BYTES) {
                measure();
                measuredAtBytes = held(view) + bytes;
            }
            grantedBytes = held(view) + bytes;
            mostGranted = Math.max(mostGranted, grantedBytes);
            return true;
        });

        for (int slide = 1; slide <= 2; slide++) {
            publish(view, plan, slide);
            lines.clear();
            ByteWriter out = new ByteWriter();
            if (slide == 1) {
                rows.writeAll(out);
                sum.clear();
            } else {
                rows.writeChanges(sum, List.of(), out);
            }
            lines.add(out.toBytes());
            measure();
            assertThat(out.size()).isPositive();
        }

        assertThat(mostUsed).isGreaterThan(4 * NOISE_BYTES);
        assertThat(mostGranted).isLessThan(2 * mostUsed);
    }

    @Test
    void aViewThatIsRefusedStopsBeforeItGrows() {
        QueryPlan plan = Reading.plan(DEVICES.replace("HOP", HOP));
        RowView view = new RowView(plan, HashRange.ALL);
        view.growOnlyIf(bytes -> view.heapBytes() + bytes < 1 << 20);

        assertThatThrownBy(() -> publish(view, plan, 1)).isInstanceOf(ViewTooLargeException.class);
        assertThat(view.heapBytes()).isLessThan(1 << 20);
    }

    private long held(RowView view) {
        return view.heapBytes() + lines.stream().mapToLong(line -> line.length).sum();
    }

    private void measure() {
        long used = HeapChargeTest.liveBytes() - emptyBytes;
        assertThat(used).isLessThan(grantedBytes + grantedBytes / 10 + NOISE_BYTES);
        mostUsed = Math.max(mostUsed, used);
    }

    /** Every row changes at each slide. */
    private static void publish(RowView view, QueryPlan plan, int slide) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
            view.apply(partition, item(Objects.requireNonNull(plan.keyed()), partition, slide));
        }
        assertThat(view.settle(slide, Globals.ofEmptyWindows(plan), null)).isNull();
        view.publish();
    }

    private static byte[] item(KeyedPlan keyed, int partition, int slide) {
        List<RowChanges.Delta> feeds = keyed.feeds().stream()
                .map(feed -> new RowChanges.Delta(
                        IntStream.range(0, feed.keyCount() == 0 ? 1 : ROWS_EACH)
                                .mapToObj(index -> row(feed, partition * ROWS_EACH + index, slide))
                                .toList(),
                        List.of()))
                .toList();
        return new RowChanges(slide == 1, ROWS_EACH, List.of(), feeds).encode(keyed);
    }

    private static Row row(KeyedPlan.Feed feed, long key, int slide) {
        Row row = new Row(feed.columns().size());
        for (int column = 0; column < row.width(); column++) {
            if (feed.columns().get(column).kind() == ColumnType.Kind.VARCHAR) {
                row.set(column, "site " + key);
            } else {
                row.set(column, column < feed.keyCount() ? key : key + slide);
            }
        }
        return row;
    }
}
