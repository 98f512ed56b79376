package io.surety.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Verdicts.Run;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class VerdictsTest {
    @Test
    void scatteredRowsJoinIntoRunsOfOneCause() {
        Verdicts even = new Verdicts.Builder().add(0, 1, Verdict.LATE, "closed").build(3);
        Verdicts odd = new Verdicts.Builder()
                .add(0, Verdict.LATE, "closed")
                .add(1, Verdict.LATE, "forgotten")
                .build(2);
        Verdicts whole = new Verdicts.Builder()
                .add(5, Verdict.INVALID, "load")
                .scatter(odd, new int[] {1, 3})
                .scatter(even, new int[] {0, 2, 4})
                .build(7);
        assertThat(whole.runs())
                .containsExactly(
                        new Run(0, 2, Verdict.LATE, "closed"),
                        new Run(3, 3, Verdict.LATE, "forgotten"),
                        new Run(5, 5, Verdict.INVALID, "load"));
        assertThat(whole.refused()).isEqualTo(5);
    }

    @Test
    void futureRowsKeepTheirOwnDates() {
        Verdicts verdicts = new Verdicts.Builder()
                .add(0, Verdict.FUTURE, "2031")
                .add(1, Verdict.FUTURE, "2032")
                .build(2);
        assertThat(verdicts.runs()).map(Run::detail).containsExactly("2031", "2032");
    }

    @Test
    void randomVerdictsSurviveEncoding() {
        for (int seed = 0; seed < 500; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Verdict[] expected = new Verdict[random.nextInt(60)];
            Verdicts.Builder builder = new Verdicts.Builder();
            for (int row = 0; row < expected.length; row++) {
                expected[row] = Verdict.values()[random.nextInt(1 + seed % Verdict.values().length)];
                builder.add(row, expected[row], "cause " + random.nextInt(2));
            }
            Verdicts built = builder.build(expected.length);
            assertThat(Verdicts.decode(built.encode())).as("seed %d", seed).isEqualTo(built);
            for (int row = 0; row < expected.length; row++) {
                assertThat(built.of(row)).as("seed %d", seed).isEqualTo(expected[row]);
            }
            for (Verdict verdict : Verdict.values()) {
                assertThat(built.count(verdict))
                        .isEqualTo(
                                Arrays.stream(expected).filter(verdict::equals).count());
            }
        }
    }
}
