package io.surety.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A short, repeatable run of every target. {@code -Dfuzz.seed} and {@code -Dfuzz.times} vary and lengthen it. */
class FuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final long TIMES = Long.getLong("fuzz.times", 1);

    @ParameterizedTest
    @EnumSource
    @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void damagedInputIsTakenOrRefused(Targets name) {
        Target target = name.create();
        assertThat(target.samples()).isNotEmpty().allSatisfy(target::take);
        Mutator mutator = new Mutator(SEED, target.samples());
        for (long number = 0; number < name.inputs * TIMES; number++) {
            byte[] input = mutator.next();
            try {
                target.take(input);
            } catch (RuntimeException | Error e) {
                throw new AssertionError(
                        name + ", seed " + SEED + ", input " + number + ": "
                                + HexFormat.of().formatHex(input),
                        e);
            }
        }
    }
}
