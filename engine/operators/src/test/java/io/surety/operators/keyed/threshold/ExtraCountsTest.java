package io.surety.operators.keyed.threshold;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.kernels.Kernels;
import io.surety.storage.block.Tiles;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExtraCountsTest {
    @Test
    void itsPlanesHoldEachKeysMarkedRows() {
        SplittableRandom random = new SplittableRandom(1);
        ExtraCounts extras = new ExtraCounts();
        for (int round = 0; round < 400; round++) {
            int from = random.nextInt(70);
            int to = from + 1 + random.nextInt(1 << random.nextInt(13));
            int keyCount = 1 << random.nextInt(11);
            int[] keys = random.ints(to, 5 * Tiles.KEYS - keyCount, 5 * Tiles.KEYS)
                    .sorted()
                    .toArray();
            long[] marks = random.longs(to / Long.SIZE + 1).toArray();
            long[] wanted = new long[Tiles.KEYS];
            for (int row = from; row < to; row++) {
                wanted[keys[row] % Tiles.KEYS] += marks[row >>> 6] >>> row & 1;
            }

            int depth = extras.count(keys, marks, from, to);

            long[] counts = new long[Tiles.KEYS];
            for (int key = 0; key < counts.length; key++) {
                for (int plane = 0; plane < depth; plane++) {
                    counts[key] |= (extras.planes()[plane * Kernels.PLANE_WORDS + key / 64] >>> key & 1) << plane;
                }
            }
            assertThat(counts).as("round %d", round).isEqualTo(wanted);
        }
    }
}
