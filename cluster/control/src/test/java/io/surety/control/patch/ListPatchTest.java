package io.surety.control.patch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ListPatchTest {
    @Test
    void rebuildsAnyListAndCarriesOnlyWhatIsNew() {
        for (long seed = 0; seed < 500; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Integer> before =
                    random.ints(random.nextInt(30), 0, 40).boxed().toList();
            List<Integer> after = new ArrayList<>(before);
            for (int edits = random.nextInt(8); edits > 0; edits--) {
                if (after.isEmpty() || random.nextBoolean()) {
                    after.add(random.nextInt(after.size() + 1), random.nextInt(80));
                } else {
                    after.remove(random.nextInt(after.size()));
                }
            }
            ListPatch<Integer> patch = ListPatch.between(before, after);
            assertThat(patch.applyTo(before)).as("seed %d", seed).isEqualTo(after);
            assertThat(patch.runs().stream().flatMap(run -> run.added().stream()))
                    .as("seed %d", seed)
                    .noneMatch(before::contains);
        }
    }
}
