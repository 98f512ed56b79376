package io.surety.operators.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyNumbersTest {
    @Test
    void aKeyKeepsItsNumberUntilItIsRemoved() {
        SplittableRandom random = new SplittableRandom(1);
        KeyNumbers keys = new KeyNumbers(2);
        Map<Row, Integer> model = new HashMap<>();
        int most = 0;
        for (int round = 0; round < 300; round++) {
            List<Row> rows = random.longs(random.nextInt(200), 0, 10 + 10L * round)
                    .mapToObj(KeyNumbersTest::keyOf)
                    .toList();

            int[] numbers = keys.numbersOf(Rows.from(rows));

            assertThat(keys.keysOf(numbers, numbers.length)).isEqualTo(rows);
            for (int i = 0; i < numbers.length; i++) {
                model.putIfAbsent(rows.get(i), numbers[i]);
                assertThat(model).containsEntry(rows.get(i), numbers[i]);
            }
            most = Math.max(most, model.size());
            assertThat(keys.limit()).isEqualTo(most);
            rows.stream().distinct().limit(50).forEach(row -> keys.remove(model.remove(row)));
        }
    }

    /** These texts have one hash, and so have 0 and null. */
    private static Row keyOf(long value) {
        Row row = new Row(2).set(0, List.of("AaAa", "AaBB", "BBAa", "BBBB").get((int) (value % 4)));
        return value / 4 == 1 ? row.setNull(1) : row.set(1, value / 4);
    }
}
