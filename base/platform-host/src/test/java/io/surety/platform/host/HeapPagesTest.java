package io.surety.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
    @Test
    void takesTheCommittedHeapAndNoReserveFileOrArena() {
        List<String> maps = List.of(
                "600000000-680000000 rw-p 00000000 00:00 0 ",
                "680000000-800000000 ---p 00000000 00:00 0 ",
                "7f0000000000-7f0004000000 rw-p 00000000 00:00 0 ",
                "7f1000000000-7f1010000000 rw-p 00000000 fe:00 77    /usr/lib/modules");

        assertThat(HeapPages.heapIn(maps)).containsExactly(new HeapPages.Range(0x600000000L, 0x680000000L));
    }
}
