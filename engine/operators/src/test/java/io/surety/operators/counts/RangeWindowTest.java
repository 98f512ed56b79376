package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RangeWindowTest {
    private static final long DAY = 86_400;
    private static final long TEN_YEARS = 3650 * DAY;

    private final RandomRing ring = new RandomRing(1);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void crossesEmptyYearsInOneCall() {
        ring.slides.put(5L, new long[] {3});
        ring.slides.put(TEN_YEARS + 1, new long[] {4, 8});
        ring.fill(0, 2 * TEN_YEARS);
        RangeWindow window = new RangeWindow(ring.log, 0, DAY, true);
        RangeWindow.Totals totals = window.totals(Long.MAX_VALUE);
        assertThat(totals.through()).isEqualTo(2 * TEN_YEARS);
        assertThat(totals.changes().stream().map(WindowTotal::slide))
                .containsExactly(1L, 5L, DAY + 5, TEN_YEARS + 1, TEN_YEARS + DAY + 1);
        assertThat(window.seek(TEN_YEARS + DAY)).isTrue();
        assertThat(window.valueAtRank(2)).isEqualTo(8);
        assertThat(window.seek(DAY)).isTrue();
        assertThat(window.valueAtRank(1)).isEqualTo(3);
    }

    @Test
    void movesThroughADayOfTinySlidesInSlices() {
        fill(ValueMix.LOADS, 90_000, 5);
        RangeWindow window = new RangeWindow(ring.log, 0, DAY, true);
        assertThat(window.totals(90_000).changes()).hasSizeBetween(1000, 5000);
        assertThat(window.seek(DAY)).isFalse();
        assertThatIllegalStateException().isThrownBy(() -> window.valueAtRank(1));
        assertThatIllegalStateException().isThrownBy(window::checkpoint);
        assertThat(seekFully(window, DAY)).isBetween(20, 200);
        assertThat(seekFully(window, 90_000)).isLessThan(20);
        long[] sorted = ring.sorted(90_000 - DAY, 90_000);
        assertThat(window.valueAtRank(400_000)).isEqualTo(sorted[399_999]);
    }

    @Test
    void totalsReadOnlyHeadersAndStopAfterAFewMillionPairs() {
        long[] values = ValueMix.LOADS.sorted(random, 400_000, 0);
        byte[] counts = SlideCounts.ofSorted(values, values.length, 0);
        for (long slide = 1; slide <= 100; slide++) {
            ring.log.append(new Span(slide - 1, slide, List.of(new Span.Item(slide, counts))));
        }
        long readBefore = ring.machine.diskFaults().bytesRead();
        assertThat(new RangeWindow(ring.log, 0, DAY, true).totals(100).through())
                .isBetween(10L, 60L);
        RangeWindow window = new RangeWindow(ring.log, 0, DAY, false);
        seekFully(window, 100);
        assertThat(window.total().count()).isEqualTo(40_000_000);
        assertThat(ring.machine.diskFaults().bytesRead() - readBefore).isLessThan(100L * counts.length / 4);
    }

    @Test
    void startsAfreshWhereTheRingLacksWhatWouldBeSubtracted() {
        fill(ValueMix.LOADS, 40, 50);
        RangeWindow old = new RangeWindow(ring.log, 0, 20, true);
        seekFully(old, 30);
        RandomRing later = new RandomRing(2);
        later.slides.putAll(ring.slides);
        later.fill(14, 40);
        RangeWindow window = new RangeWindow(later.log, 0, 20, true);
        window.restore(old.checkpoint());
        assertThatThrownBy(() -> window.seek(33)).isInstanceOf(MissingSlidesException.class);
        assertThat(window.total()).isEqualTo(ring.total(10, 30));
        seekFully(window, 34);
        assertThat(window.total()).isEqualTo(ring.total(14, 34));
    }

    @ParameterizedTest
    @EnumSource
    void stateShrinksAsValuesExpire(ValueMix mix) {
        for (long slide = 1; slide <= 60; slide++) {
            ring.slides.put(slide, mix.sorted(random, slide <= 10 ? 20_000 : 3, slide));
        }
        ring.fill(0, 60);
        RangeWindow window = new RangeWindow(ring.log, 0, 30, true);
        for (long slide = 1; slide <= 60; slide++) {
            seekFully(window, slide);
        }
        // A checkpoint writes leaves in the form that they have, so its size stands for the memory held.
        RangeWindow fresh = new RangeWindow(ring.log, 0, 30, true);
        seekFully(fresh, 60);
        assertThat(window.checkpoint().length).isLessThanOrEqualTo(fresh.checkpoint().length * 5 / 4);
    }

    @Test
    void countsStayExactAsTheyPassSixteenBitsAndFallBack() {
        for (long slide = 1; slide <= 12; slide++) {
            long[] values = random.longs(40_000, 200_000, 204_000).toArray();
            Arrays.fill(values, 0, slide <= 6 ? 30_000 : 0, 202_000);
            Arrays.sort(values);
            ring.slides.put(slide, values);
        }
        ring.fill(0, 12);
        RangeWindow window = new RangeWindow(ring.log, 0, 4, true);
        for (long slide = 1; slide <= 12; slide++) {
            seekFully(window, slide);
            long[] sorted = ring.sorted(slide - 4, slide);
            for (int index = 0; index < sorted.length; index += 997) {
                assertThat(window.valueAtRank(index + 1L)).isEqualTo(sorted[index]);
            }
        }
    }

    @Test
    void ranksGoPastThirtyTwoBits() {
        long[] values = random.longs(3000, 50_000, 52_000).sorted().toArray();
        byte[] counts = SlideCounts.ofSorted(values, values.length, 0);
        for (int doubling = 0; doubling < 34; doubling++) {
            counts = SlideCounts.merge(List.of(counts, counts));
        }
        ring.log.append(new Span(0, 1, List.of(new Span.Item(1, counts))));
        RangeWindow window = new RangeWindow(ring.log, 0, DAY, true);
        seekFully(window, 1);
        window.restore(window.checkpoint());
        assertThat(window.valueAtRank(1500L << 34)).isEqualTo(values[1499]);
        assertThat(window.total().sum())
                .isEqualTo(BigInteger.valueOf(Arrays.stream(values).sum()).shiftLeft(34));
        assertThatIllegalArgumentException().isThrownBy(() -> window.valueAtRank(0));
        assertThatIllegalArgumentException().isThrownBy(() -> window.valueAtRank((3000L << 34) + 1));
    }

    @ParameterizedTest
    @EnumSource
    void subtractingWhatWasNeverAddedStopsTheWindow(ValueMix mix) {
        fill(mix, 5, 2000);
        RangeWindow sound = new RangeWindow(ring.log, 0, 4, true);
        seekFully(sound, 4);
        RandomRing other = new RandomRing(2);
        other.slides.putAll(ring.slides);
        long[] neverAdded = new long[1000];
        Arrays.fill(neverAdded, ring.slides.get(1L)[1900]);
        other.slides.put(1L, neverAdded);
        other.fill(0, 5);
        RangeWindow window = new RangeWindow(other.log, 0, 4, true);
        window.restore(sound.checkpoint());
        assertThatIllegalStateException().isThrownBy(() -> window.seek(5)).withMessageContaining("damaged");
        assertThatIllegalStateException().isThrownBy(window::checkpoint).withMessageContaining("damaged");
    }

    @Test
    void refusedCheckpointChangesNothing() {
        fill(ValueMix.LOADS, 5, 500);
        RangeWindow window = new RangeWindow(ring.log, 0, 3, true);
        seekFully(window, 4);
        byte[] checkpoint = window.checkpoint();
        seekFully(window, 5);
        assertThatThrownBy(() -> window.restore(Arrays.copyOf(checkpoint, checkpoint.length / 2)))
                .isInstanceOf(MalformedBytesException.class);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new RangeWindow(ring.log, 0, 3, false).restore(checkpoint));
        checkpoint[0]++;
        assertThatThrownBy(() -> window.restore(checkpoint)).hasMessageContaining("format");
        assertThat(window.total()).isEqualTo(ring.total(2, 5));
    }

    @Test
    void overlayEndsWhenItsWindowMoves() {
        fill(ValueMix.SMALL_OF_EITHER_SIGN, 5, 500);
        RangeWindow window = new RangeWindow(ring.log, 0, 3, true);
        seekFully(window, 4);
        WindowOverlay overlay = window.overlay(5, List.of());
        seekFully(window, 5);
        assertThatIllegalStateException().isThrownBy(() -> overlay.valueAtRank(1));
    }

    private void fill(ValueMix mix, long slides, int readings) {
        for (long slide = 1; slide <= slides; slide++) {
            ring.slides.put(slide, mix.sorted(random, readings, slide));
        }
        ring.fill(0, slides);
    }

    /** Returns how many calls it took. */
    private static int seekFully(RangeWindow window, long slide) {
        int calls = 1;
        while (!window.seek(slide)) {
            calls++;
        }
        return calls;
    }
}
