package io.surety.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.Terms;
import io.surety.ingest.Timing;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.Json;
import io.surety.query.manifest.StreamDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A stream that has forgotten its past terms must say of later slides what one with all of them does. */
class StreamEntryTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("meter", ColumnType.BIGINT)),
            0,
            List.of(1),
            -1,
            1_000_000,
            null,
            100_000,
            2_000,
            5_000);

    @Test
    void forgettingChangesNothingPastTheFloor() {
        Random random = new Random(1);
        StreamEntry whole = new StreamEntry(
                1,
                new StreamDefinition("meters", SCHEMA, true, 5),
                new StreamEntry.Start(0, 1, null),
                List.of(new Terms(Long.MIN_VALUE, 5)),
                List.of(),
                List.of(),
                List.of(),
                Roster.EMPTY);
        StreamEntry forgetful = whole;
        for (long now = 200; now < 3_000; now += 10) {
            Timing timing = new Timing(1_000L * random.nextInt(60), 2_000, 5_000, null);
            Terms next = new Terms(now + 3, 1 + random.nextInt(9), timing, true);
            long inUse = now + random.nextInt(6);
            whole = changed(whole, next, inUse);
            long floor = whole.timetable().forgottenThrough(now * 1000);
            forgetful = changed(forgetful, next, inUse).forgettingTermsBefore(floor);
            forgetful = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(forgetful), StreamEntry.class);

            assertThat(forgetful.rateLimits()).hasSizeLessThan(15);
            assertThat(forgetful.adopted()).isEqualTo(forgetful.changes()).isEqualTo(whole.changes());
            assertThat(forgetful.adoptedSlide(now + 3)).isEqualTo(whole.adoptedSlide(now + 3));
            assertThat(forgetful.firstSchema()).isEqualTo(SCHEMA);
            assertThat(forgetful.maxReadings(floor, now)).isEqualTo(whole.maxReadings(floor, now));
            for (long clockMs = now * 1000; clockMs < (now + 10) * 1000; clockMs += 1_000) {
                assertThat(forgetful.timetable().dueThrough(clockMs))
                        .isEqualTo(whole.timetable().dueThrough(clockMs));
                assertThat(forgetful.timetable().forgottenThrough(clockMs))
                        .isEqualTo(whole.timetable().forgottenThrough(clockMs));
            }
        }
        assertThat(forgetful.maxReadings(500, 501)).isEmpty();
    }

    private static StreamEntry changed(StreamEntry stream, Terms next, long inUse) {
        List<Terms> terms = new ArrayList<>(stream.rateLimits());
        terms.add(next);
        return stream.withDefinition(stream.definition(), terms).withAdoptions(stream.changes() + 1, inUse);
    }
}
