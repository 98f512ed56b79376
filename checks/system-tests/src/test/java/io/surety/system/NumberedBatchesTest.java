package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.bench.Site;
import io.surety.bench.feed.NativeSink;
import io.surety.client.KeyHandle;
import io.surety.client.Rows;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The Java client learns ids from real nodes, with and without handles. Each load is its meter's number. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NumberedBatchesTest {
    private static final long START = 1_800_000_000;
    private static final int METERS = 500;
    private static final String STREAM = """
              %s:
                columns: {site: VARCHAR, meter: BIGINT, ts: TIMESTAMP, n: BIGINT, load: BIGINT, volts: BIGINT NULL}
                time: ts
                sequence: n
                key: [site, meter]
                lateness: 5s
                partitions: 2
                clock: manual
            """;

    private final Random random = new Random(1);

    @Test
    void everyReadingIsItsOwnKeysThoughHandlesBringAnotherStreamsIds(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Site site = RealCluster.start(dir)) {
            site.api().apply("streams:\n" + STREAM.formatted("a") + STREAM.formatted("b"), false);
            site.api().advanceClock("a", START * 1000);
            site.api().advanceClock("b", START * 1000);
            try (SuretyClient client = NativeSink.connect(site.api());
                    StreamWriter a = client.writer("a");
                    StreamWriter b = client.writer("b")) {
                List<KeyHandle> handles = IntStream.range(0, METERS)
                        .mapToObj(meter -> a.handleOf("ä " + meter / 7, meter))
                        .toList();
                for (int second = 0; second < 4; second++) {
                    send(a, second, handles);
                    send(b, second, second < 2 ? List.of() : handles);
                }
                assertThatThrownBy(() -> a.handleOf(1, 1)).hasMessageContaining("column site");
                assertThatThrownBy(() -> a.send(batchOf(a, 0, List.of(1)), new KeyHandle[1]))
                        .hasMessageContaining("row 0 has no handle");
            }
            for (String stream : List.of("a", "b")) {
                site.api().advanceClock(stream, (START + 10) * 1000);
                assertThat(site.api()
                                .get("/v1/streams/" + stream + "/readings?from=" + START + "&until=" + (START + 4))
                                .lines())
                        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 4 * METERS)
                                .mapToObj(row -> lineOf(row / METERS, row % METERS))
                                .toList());
            }
        }
    }

    /** All meters in a new order, and then the first twice more: with another load, and too far ahead. */
    private void send(StreamWriter writer, int second, List<KeyHandle> handles) {
        List<Integer> meters =
                new ArrayList<>(IntStream.range(0, METERS).boxed().toList());
        Collections.shuffle(meters, random);
        meters.addAll(List.of(meters.getFirst(), meters.getFirst()));
        ReadingBatch batch = batchOf(writer, second, meters);
        batch.longs(4)[METERS] = -1;
        batch.longs(2)[METERS + 1] += 60_000;
        if (!handles.isEmpty()) {
            batch.strings(0)[0] = null;
            batch.longs(1)[1] = -1;
        }
        Verdicts verdicts = (handles.isEmpty()
                        ? writer.send(batch)
                        : writer.send(batch, meters.stream().map(handles::get).toArray(KeyHandle[]::new)))
                .join();
        assertThat(verdicts.refused()).isEqualTo(2);
        assertThat(List.of(verdicts.of(METERS), verdicts.of(METERS + 1)))
                .containsExactly(Verdict.CONFLICT, Verdict.FUTURE);
    }

    private static ReadingBatch batchOf(StreamWriter writer, int second, List<Integer> meters) {
        ReadingBatch batch = writer.newBatch();
        for (int meter : meters) {
            Rows.add(batch, "ä " + meter / 7, meter, Instant.ofEpochSecond(START + second), 1, meter, voltsOf(meter));
        }
        return batch;
    }

    private static String lineOf(int second, int meter) {
        return "{\"ts\":%d,\"site\":\"ä %d\",\"meter\":%d,\"n\":1,\"load\":%d,\"volts\":%s}"
                .formatted(START + second, meter / 7, meter, meter, voltsOf(meter));
    }

    private static @Nullable Integer voltsOf(int meter) {
        return meter % 3 == 0 ? null : 100 - meter;
    }
}
