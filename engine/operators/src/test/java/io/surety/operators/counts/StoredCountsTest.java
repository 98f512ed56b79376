package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.sim.SingleMachine;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The last build with format 1 stored these values as pairs, and a window that held them. They are now planes. */
class StoredCountsTest {
    private final long[] values =
            new Random(1).longs(3000).map(bits -> 3000 + (bits & 2047)).sorted().toArray();
    private final byte[] planes = SlideCounts.ofSorted(values, values.length, 0);

    @Test
    void pairsMergeWithPlanes() throws IOException {
        byte[] twice = SlideCounts.merge(List.of(planes, planes));
        assertThat(SlideCounts.merge(List.of(stored("counts"), planes))).isEqualTo(twice);
        assertThat(SlideCounts.merge(List.of(planes, stored("counts")))).isEqualTo(twice);
    }

    /** A ring may have been repaired from an owner that counted the slide again. */
    @Test
    void aSlideMayLeaveAWindowInAnotherFormThanItEntered() throws IOException {
        SingleMachine host = new SingleMachine(1);
        SlideLog ring = SlideLog.open(host.disk(), "ring", host.loop());
        ring.append(new Span(
                0, 4, List.of(new Span.Item(1, planes), new Span.Item(2, stored("counts")), new Span.Item(3, planes))));
        RangeWindow window = new RangeWindow(ring, 0, 2, true);
        assertThat(window.restore(stored("window"))).isOne();
        for (long slide = 1; slide <= 4; slide++) {
            assertThat(window.seek(slide)).isTrue();
            long copies = slide == 1 || slide == 4 ? 1 : 2;
            for (int index = 0; index < values.length; index++) {
                assertThat(window.valueAtRank(copies * (index + 1))).isEqualTo(values[index]);
            }
        }
    }

    @Test
    void planesThatWereNeverAddedCannotBeSubtracted() {
        CountsReader reader = new CountsReader(planes);
        reader.advanceTo(Buckets.of(4000));
        assertThat(reader.hasPlanes()).isTrue();
        CountTree tree = new CountTree();
        tree.apply(new CountsReader(SlideCounts.ofSorted(values, values.length - 1, 0)), 1);

        assertThatThrownBy(() -> tree.apply(reader, -1)).hasMessageContaining("never added");
    }

    private static byte[] stored(String kind) throws IOException {
        return Files.readAllBytes(Path.of("src/test/stored/format-1." + kind));
    }
}
