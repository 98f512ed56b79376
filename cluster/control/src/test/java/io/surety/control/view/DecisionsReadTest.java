package io.surety.control.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.control.catalog.Resumption;
import io.surety.control.catalog.Token;
import io.surety.dataflow.feed.FeedId;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecisionsReadTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatIsReadDuringARemovalIsNotLostThoughAnOlderStateCameFirst(boolean stillRemoving) {
        FeedId results = FeedId.results(1);
        DecisionsRead read = new DecisionsRead();
        read.note(results, 54);
        read.removalIsPlanned();
        read.follow(Set.of(results.family()), stillRemoving);
        read.note(results, 59);

        Resumption after54 =
                new Resumption(Token.NONE, 0, new TreeMap<>(), true, new TreeMap<>(Map.of(results.family(), 54L)));

        assertThat(read.anyLostAt(after54)).isEqualTo(!stillRemoving);
    }
}
