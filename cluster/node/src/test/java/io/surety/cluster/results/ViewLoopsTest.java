package io.surety.cluster.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewLoopsTest {
    @Test
    void viewsWithRowsShareNoLoopWhileOneIsFree() {
        List<String> taken = new ArrayList<>();
        for (boolean readsRows : List.of(true, false, false, true, false, true)) {
            taken.add(ViewLoops.choose(List.of("a", "b", "c"), taken, readsRows));
        }

        assertThat(taken).containsExactly("b", "a", "a", "c", "a", "b");
    }
}
