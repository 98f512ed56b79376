package io.surety.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AdmissionsTest {
    private final Admissions admissions = new Admissions();
    private final List<String> members = new ArrayList<>(List.of("n1", "n2", "n3"));
    private final Set<String> silent = new HashSet<>();

    @Test
    void eachWaveIsOneShortOfTheMembersBeforeIt() {
        assertThat(List.of(wave(0), wave(1_999), wave(2_000), wave(4_000))).containsExactly(2, 0, 4, 8);
    }

    @Test
    void withANodeDownTheyComeOneAtATime() {
        silent.add("n3");
        assertThat(List.of(wave(0), wave(2_000), wave(4_000))).containsExactly(1, 1, 2);
    }

    @Test
    void aSilentNewcomerHoldsUpTheNextWaveButNotForEver() {
        silent.addAll(List.of("n4", "n5"));
        assertThat(List.of(wave(0), wave(14_000), wave(15_000))).containsExactly(2, 0, 1);
    }

    @Test
    void aMemberThatRestartsNeverWaits() {
        wave(0);
        assertThat(admissions.admit("n1", members, _ -> true, 0)).isTrue();
    }

    private int wave(long nowMs) {
        int before = members.size();
        while (admissions.admit("n" + (members.size() + 1), members, node -> !silent.contains(node), nowMs)) {
            members.add("n" + (members.size() + 1));
        }
        return members.size() - before;
    }
}
