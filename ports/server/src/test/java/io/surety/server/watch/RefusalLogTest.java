package io.surety.server.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Refusals;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RefusalLogTest {
    private final Refusals refusals = new Refusals();
    private final List<String> lines = new ArrayList<>();
    private final RefusalLog log = new RefusalLog(refusals, lines::add);

    @Test
    void aRefusalIsLoggedAtOnceAndThenSummedEachMinute() {
        refusals.setStreams(Map.of(1L, "plugs"));
        for (int second = 0; second <= 60; second++) {
            refusals.countReadings(1, List.of(new Verdicts.Run(0, 9, Verdict.INVALID, "'a\nWARN b' is no number")));
            log.look();
        }
        assertThat(lines)
                .containsExactly(
                        "refused readings for stream plugs as invalid: 10, such as: 'a WARN b' is no number",
                        "refused readings for stream plugs as invalid: 600, such as: 'a WARN b' is no number");
    }

    @Test
    void manyKindsShareAFewLinesASecondAndEachGetsItsTurn() {
        refusals.setStreams(LongStream.range(0, 200).boxed().collect(Collectors.toMap(id -> id, id -> "s" + id)));
        for (int second = 0; second < 100; second++) {
            LongStream.range(0, 200).forEach(id -> refusals.countRequest(id, SuretyException.unavailable("no quorum")));
            log.look();
        }
        assertThat(lines)
                .hasSize(200)
                .extracting(line -> line.split(" ", -1)[4])
                .doesNotHaveDuplicates();
    }
}
