package io.surety.query.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigInteger;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleTest {
    private static final long REACH = 200;

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1", "7, 0", "7, 3", "60, 0", "60, 1", "60, 59", "60, -15", "60, 135"})
    void agreesWithAListOfItsEnds(long step, long anyEnd) {
        Schedule schedule = Schedule.every(step, anyEnd);
        for (long from :
                new long[] {-REACH / 2, 1_800_000_000, -1_800_000_000, Long.MIN_VALUE, Long.MAX_VALUE - REACH}) {
            NavigableSet<Long> ends = new TreeSet<>();
            for (long past = 0; past <= REACH; past++) {
                BigInteger distance = BigInteger.valueOf(from + past).subtract(BigInteger.valueOf(anyEnd));
                if (distance.mod(BigInteger.valueOf(step)).signum() == 0) {
                    ends.add(from + past);
                }
            }
            for (long past = 0; past <= REACH; past++) {
                check(schedule, ends, from, from + past);
            }
        }
    }

    /** Leaves out the answers that lie beyond the list, and so perhaps beyond a long. */
    private static void check(Schedule schedule, NavigableSet<Long> ends, long from, long slide) {
        assertThat(schedule.isEnd(slide)).as("at %d", slide).isEqualTo(ends.contains(slide));
        assertThat(schedule.countEnds(from, slide))
                .isEqualTo(ends.subSet(from, false, slide, true).size());
        if (slide >= ends.first()) {
            assertThat(schedule.endThrough(slide)).isEqualTo(ends.floor(slide));
        }
        if (slide > ends.first()) {
            assertThat(schedule.endBefore(slide)).isEqualTo(ends.lower(slide));
        }
        if (slide <= ends.last()) {
            assertThat(schedule.endFrom(slide)).isEqualTo(ends.ceiling(slide));
        }
        if (slide < ends.last()) {
            assertThat(schedule.endAfter(slide)).isEqualTo(ends.higher(slide));
        }
    }

    @Test
    void countsOverTheWholeRange() {
        assertThat(Schedule.every(4, 3).countEnds(Long.MIN_VALUE, Long.MAX_VALUE))
                .isEqualTo(1L << 62);
        assertThat(Schedule.every(4, 0).countEnds(Long.MIN_VALUE, Long.MAX_VALUE))
                .isEqualTo((1L << 62) - 1);
    }

    @Test
    void aWindowStartsItsLengthBeforeItsEnd() {
        assertThat(Schedule.every(60, 15).startOf(75, 60)).isEqualTo(15);
        assertThat(Schedule.every(60, 15).startOf(-45, 100)).isEqualTo(-145);
    }

    @Test
    void thinningKeepsSomeOfTheSameEnds() {
        assertThat(Schedule.every(1, 0).thinnedTo(300).evenSteps()).isEqualTo(new Schedule.EvenSteps(300, 0));
        assertThat(Schedule.every(7, 3).thinnedTo(300).evenSteps()).isEqualTo(new Schedule.EvenSteps(301, 3));
        assertThat(Schedule.every(900, 60).thinnedTo(300).evenSteps()).isEqualTo(new Schedule.EvenSteps(900, 60));
    }

    @Test
    void tellsItsStepAndAnOffsetWithinIt() {
        assertThat(Schedule.every(60, -15).evenSteps()).isEqualTo(new Schedule.EvenSteps(60, 45));
        assertThat(Schedule.every(60, -15).longestStepSeconds()).isEqualTo(60);
    }

    @Test
    void refusesAStepThatGoesNowhere() {
        assertThatIllegalArgumentException().isThrownBy(() -> Schedule.every(0, 0));
        assertThatIllegalArgumentException().isThrownBy(() -> Schedule.every(-60, 0));
    }
}
