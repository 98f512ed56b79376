package io.surety.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MembersTest {
    private static final List<String> FOUR = List.of("a", "b", "c", "d");
    private static final Members SWAP = new Members(7, FOUR, FOUR, List.of("c", "d"));

    @Test
    void theOnlyHalfThatMayDecideIsTheOneOutsideASwap() {
        assertThat(SWAP.haveQuorum(Set.of("a", "b")::contains)).isTrue();
        assertThat(SWAP.haveQuorum(Set.of("a", "c", "d")::contains)).isTrue();
        assertThat(SWAP.haveQuorum(Set.of("a", "d")::contains)).isFalse();
        assertThat(SWAP.haveQuorum(Set.of("c", "d")::contains)).isFalse();
        assertThat(Members.founders(FOUR).haveQuorum(Set.of("a", "b")::contains))
                .isFalse();
    }

    @Test
    void aSwapEndsOnlyWithOneOfItsTwoLeavingOrByBeingCalledOff() {
        assertThat(SWAP.mayBecome(Members.founders(List.of("a", "b", "d")))).isTrue();
        assertThat(SWAP.mayBecome(Members.founders(FOUR))).isTrue();
        assertThat(SWAP.mayBecome(Members.founders(List.of("b", "c", "d")))).isFalse();
        assertThat(SWAP.mayBecome(Members.founders(List.of("a", "b", "c", "d", "e"))))
                .isFalse();
        assertThat(SWAP.mayBecome(Members.founders(List.of("a", "b")))).isFalse();
    }

    @Test
    void entriesAndSnapshotsKeepTheSwap() {
        Position position = new Position(2, 7);
        ByteWriter out = new ByteWriter();
        new Entry(position, SWAP).write(out);
        Snapshot snapshot = new Snapshot(position, SWAP, new byte[3]);
        ByteWriter stored = new ByteWriter();
        List.of(snapshot.head(), snapshot.state(), snapshot.tail())
                .forEach(part -> stored.putRaw(part, 0, part.length));

        assertThat(Entry.read(new ByteReader(out.toBytes())).content()).isEqualTo(SWAP);
        assertThat(Snapshot.fromBytes(stored.toBytes()).members()).isEqualTo(SWAP);
    }
}
