package io.surety.control.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.control.catalog.Resumption;
import io.surety.control.catalog.Token;
import io.surety.dataflow.feed.Decisions;
import io.surety.dataflow.feed.FeedId;
import io.surety.storage.Span;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DecisionsReadTest {
    private static final FeedId RESULTS = FeedId.results(1);
    private static final Token FIRST = Token.NONE.next(7);
    private static final Token SECOND = FIRST.next(8);
    private static final List<Resumption> ENDED_AT_54 = List.of(endingAt(FIRST, 0), endingAt(SECOND, 54));

    private final DecisionsRead read = new DecisionsRead();

    @Test
    void theNextControllersDecisionsAreNotLostThoughTheyCameBeforeItsState() {
        note(FIRST, 54);
        note(SECOND, 59);
        assertThat(read.anyLostIn(ENDED_AT_54.subList(0, 1))).isFalse();
        read.follow(Set.of(RESULTS.family()), FIRST);

        assertThat(read.anyLostIn(ENDED_AT_54)).isFalse();
    }

    @Test
    void oneThatWasGivenUpIsLostWhateverWasReadSince() {
        note(FIRST, 55);
        note(SECOND, 59);
        read.follow(Set.of(RESULTS.family()), FIRST);

        assertThat(read.anyLostIn(ENDED_AT_54)).isTrue();
    }

    @Test
    void soIsOneThatComesAfterTheNewState() {
        read.follow(Set.of(RESULTS.family()), SECOND);
        note(FIRST, 55);

        assertThat(read.anyLostIn(ENDED_AT_54)).isTrue();
    }

    @Test
    void soIsOneOfAnotherHistoryThatUsedTheSameNumber() {
        note(FIRST.next(9), 55);

        assertThat(read.anyLostIn(ENDED_AT_54)).isTrue();
    }

    @Test
    void aSecondRemovalCanGiveUpWhatFollowedTheFirst() {
        note(SECOND, 59);

        assertThat(read.anyLostIn(List.of(endingAt(SECOND, 54), endingAt(SECOND.next(9), 58))))
                .isTrue();
    }

    private void note(Token origin, long through) {
        read.note(
                RESULTS, new Decisions(Span.empty(0, through), new Decisions.Origin(origin.number(), origin.random())));
    }

    private static Resumption endingAt(Token token, long slide) {
        return new Resumption(token, 0, new TreeMap<>(), true, new TreeMap<>(Map.of(RESULTS.family(), slide)));
    }
}
