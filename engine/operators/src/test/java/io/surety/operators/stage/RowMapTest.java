package io.surety.operators.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowMapTest {
    /** These texts have one hash, and so have 0 and null, so keys share chains. */
    private static final List<String> TEXTS = List.of("AaAa", "AaBB", "BBAa", "BBBB");

    @Test
    void agreesWithAPlainMapWhenHashesCollide() {
        long seed = Long.getLong("surety.test.seed", 1);
        SplittableRandom random = new SplittableRandom(seed);
        RowMap rows = new RowMap(2);
        Map<Row, Row> model = new HashMap<>();
        int mostRows = 0;
        for (int step = 0; step < 50_000; step++) {
            Row row = new Row(3).set(0, TEXTS.get(random.nextInt(4))).set(2, step);
            int part = random.nextInt(-1, 150);
            row = part < 0 ? row.setNull(1) : row.set(1, part);
            int number = rows.find(row);
            assertThat(number == RowMap.ABSENT ? null : rows.get(number))
                    .as("seed %d", seed)
                    .isEqualTo(model.put(row.key(2), row));
            if (number == RowMap.ABSENT) {
                rows.add(row);
            } else if (random.nextBoolean()) {
                rows.replace(number, row);
            } else {
                rows.remove(number);
                model.remove(row.key(2));
            }
            mostRows = Math.max(mostRows, model.size());
        }
        assertThat(rows.limit()).as("seed %d", seed).isEqualTo(mostRows);
    }
}
