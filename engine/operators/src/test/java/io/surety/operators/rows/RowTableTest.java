package io.surety.operators.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.Slice;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsAndChangesStayInKeyOrderAsKeysComeAndGo(boolean text) {
        SplittableRandom random = new SplittableRandom(1);
        RowTable table = new RowTable(2);
        Map<Row, Row> model = new TreeMap<>();
        for (int count : new int[] {10, 20_000, 3, 300, 300, 300, 300, 9_000, 0, 50, 30_000, 100}) {
            Map<Row, Row> before = new TreeMap<>(model);
            Changes changes = new Changes();
            for (int i = 0; i < count; i++) {
                Row row = rowOf(random.nextLong(-3_000, 3_000), text)
                        .set(1, random.nextLong(4))
                        .set(2, random.nextLong(3));
                boolean leaves = random.nextInt(3) == 0;
                changes.replace(leaves ? model.remove(row.key(2)) : model.put(row.key(2), row), leaves ? null : row);
            }
            table.apply(changes);
            var _ = table.sortKeys(new Slice(1));

            RowChanges.Delta delta = table.takeChanges();

            assertThat(delta.upserted())
                    .isEqualTo(model.values().stream()
                            .filter(row -> !row.equals(before.get(row.key(2))))
                            .toList());
            assertThat(delta.removedKeys())
                    .isEqualTo(before.keySet().stream()
                            .filter(key -> !model.containsKey(key))
                            .toList());
            assertThat(table.rows()).isEqualTo(model.values().stream().toList());
        }
    }

    private static Row rowOf(long first, boolean text) {
        Row row = new Row(3);
        return first == 0
                ? row.setNull(0)
                : text ? row.set(0, (first < 0 ? "\uFF21" : "") + first) : row.set(0, first << 52);
    }
}
