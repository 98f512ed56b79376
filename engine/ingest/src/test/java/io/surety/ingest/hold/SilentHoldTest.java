package io.surety.ingest.hold;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.junit.jupiter.api.Test;

class SilentHoldTest {
    @Test
    void aChildWithholdsAHomeFromTheSlidesThatItsParentGaveWithoutIt() {
        SilentHold parent = new SilentHold(100, LongOpenHashSet.of(1, 2));
        SilentHold child = new SilentHold(100, LongOpenHashSet.of(1));
        for (long slide = 101; slide <= 104; slide++) {
            if (slide == 103) {
                parent.meet(3, parent.through());
            }
            parent.closeNext(LongList.of(), LongList.of(), 0);
            child.closeNextFor(parent.closedFor(slide), 0);
        }

        for (long slide = 101; slide <= 104; slide++) {
            assertThat(child.withholds(3, slide - 1, slide, 104)).isEqualTo(slide < 103);
            assertThat(child.withholds(2, slide - 1, slide, 104)).isFalse();
            assertThat(child.closedFor(slide).toLongArray())
                    .isEqualTo(parent.closedFor(slide).toLongArray());
        }
    }
}
