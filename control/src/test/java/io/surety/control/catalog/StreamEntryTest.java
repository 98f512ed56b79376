package io.surety.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.Terms;
import io.surety.protocol.HashRange;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.StreamDefinition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamEntryTest {
    @ParameterizedTest
    @CsvSource({"4, 5, 10", "5, 4, 10", "1, 2, 3", "600001, 600002, 500"})
    void aSlideUnderTwoLimitsHasRoomForEachPartitionsLargerShare(long before, long after, int partitions) {
        long saved = IntStream.range(0, partitions)
                .mapToObj(index -> HashRange.ALL.part(index, partitions))
                .mapToLong(keys -> Math.max(keys.shareOf(before), keys.shareOf(after)))
                .sum();
        StreamEntry stream = changedInSlideNine(before, after);
        assertThat(stream.maxReadings(8, 9).orElseThrow()).isGreaterThanOrEqualTo(saved);
        assertThat(stream.maxReadings(7, 8)).hasValue(before);
        assertThat(stream.maxReadings(9, 10)).hasValue(after);
    }

    @Test
    void aChangeThatKeepsTheLimitAddsNoRoom() {
        assertThat(changedInSlideNine(4, 4).maxReadings(8, 9)).hasValue(4);
    }

    private static StreamEntry changedInSlideNine(long before, long after) {
        StreamSchema schema = new StreamSchema(List.of(), 0, List.of(), -1, 1_000_000_000, null, 3_000, 2_000, 3_000);
        return new StreamEntry(
                1,
                new StreamDefinition("readings", schema, true, after),
                new StreamEntry.Start(0, 1),
                List.of(new Terms(Long.MIN_VALUE, before), new Terms(9, after)),
                List.of(10L),
                List.of(),
                List.of(),
                0);
    }
}
