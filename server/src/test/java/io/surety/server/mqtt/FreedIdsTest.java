package io.surety.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreedIdsTest {
    private static final int[] ODD_IDS = ids().filter(id -> id % 2 == 1).toArray();

    private static IntStream ids() {
        return IntStream.rangeClosed(1, 0xFFFF);
    }

    @Test
    void scatteredIdsAreExactUntilALaterConnectionNeedsTheRoom() {
        FreedIds.Room roomForOne = new FreedIds.Room(8 << 10);
        FreedIds first = new FreedIds(roomForOne);
        IntStream.of(ODD_IDS).forEach(first::add);
        assertThat(ids().filter(first::contains).toArray()).isEqualTo(ODD_IDS);

        FreedIds second = new FreedIds(roomForOne);
        IntStream.of(ODD_IDS).forEach(second::add);
        IntStream.of(ODD_IDS).forEach(first::add);
        assertThat(ids().allMatch(first::contains)).isTrue();
        assertThat(ids().filter(second::contains).toArray()).isEqualTo(ODD_IDS);
    }
}
