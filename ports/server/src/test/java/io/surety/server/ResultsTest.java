package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ResultsGoneException;
import io.surety.client.Results;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ResultsTest {
    private FakeCluster cluster;

    @BeforeEach
    void start() throws IOException {
        cluster = new FakeCluster(1 << 20);
    }

    @AfterEach
    void close() throws IOException {
        cluster.close();
    }

    private static List<Results.Line> readAll(Results results) throws InterruptedException {
        List<Results.Line> lines = new ArrayList<>();
        for (var line = results.next(); line.isPresent(); line = results.next()) {
            lines.add(line.get());
        }
        return lines;
    }

    @Test
    void resumesAfterAnErrorLineAndAfterADeath() throws Exception {
        cluster.gateways.get(0).newest = 102;
        cluster.gateways.get(0).afterNewest = CompletableFuture.failedFuture(SuretyException.unavailable("cut off"));
        cluster.gateways.get(1).newest = 104;
        try (Results results = Results.of(cluster.urls(), "t")
                .rows(Results.RowMode.CHANGES)
                .step(2)
                .limit(5)
                .open()) {
            List<Results.Line> lines = new ArrayList<>();
            while (lines.size() < 3) {
                lines.add(results.next().orElseThrow());
            }
            cluster.http.get(1).close();
            lines.addAll(readAll(results));
            assertThat(lines).extracting(Results.Line::windowEnd).containsExactly(100L, 102L, 104L, 106L, 108L);
            assertThat(lines).extracting(Results.Line::whole).containsExactly(true, false, false, false, false);
        }
    }

    @Test
    void asksForTheNextResultWholeIfTheLastIsGone() throws Exception {
        cluster.gateways.get(0).newest = 102;
        cluster.gateways.get(0).afterNewest = CompletableFuture.failedFuture(SuretyException.unavailable("cut off"));
        cluster.gateways.get(1).newest = 0;
        cluster.gateways.get(1).afterNewest = CompletableFuture.failedFuture(new ResultsGoneException(200));
        try (Results results =
                Results.of(cluster.urls(), "t").rows(Results.RowMode.CHANGES).open()) {
            assertThatThrownBy(() -> readAll(results)).hasMessageContaining("before 200");
            assertThat(cluster.gateways.get(1).query.from()).isEqualTo(103);
        }
    }

    @Test
    void leavesAPausedNodeAndOneWhoseResultIsOverdue() throws Exception {
        cluster.http.get(0).freeze();
        cluster.gateways.get(1).newest = 100;
        try (Results results = Results.of(cluster.urls(), "t")
                .until(102)
                .overdue(Duration.ofMillis(200))
                .open()) {
            assertThat(readAll(results)).extracting(Results.Line::windowEnd).containsExactly(100L, 101L, 102L);
        }
    }

    @Test
    void twoConnectionsGiveEachResultOnce() throws Exception {
        cluster.gateways.get(0).newest = 600;
        try (Results results = Results.of(cluster.urls(), "t")
                .until(1100)
                .connections(2)
                .overdue(Duration.ofHours(1))
                .open()) {
            assertThat(readAll(results))
                    .extracting(Results.Line::windowEnd)
                    .isEqualTo(LongStream.rangeClosed(100, 1100).boxed().toList());
        }
    }

    @ParameterizedTest
    @CsvSource({"90, 90, 90", "90, 5000, 5000", "\"first\", \"first\", -9223372036854775808"})
    void resumesWhereANodeSaidThatItHadGotTo(String opened, String reached, long resumed) throws Exception {
        cluster.gateways.get(0).progress = List.of(opened, reached);
        cluster.gateways.get(0).newest = 0;
        cluster.gateways.get(0).afterNewest = CompletableFuture.failedFuture(SuretyException.unavailable("cut off"));
        try (Results results = Results.of(cluster.urls(), "t").skipEmpty().open()) {
            while (cluster.gateways.get(1).query == null) {
                Thread.sleep(10);
            }
            assertThat(cluster.gateways.get(1).query.from()).isEqualTo(resumed);
            assertThat(cluster.gateways.get(1).query.tracking().taskId()).isEqualTo(FakeGateway.TASK_ID);
            assertThat(results.taskId()).isPresent();
        }
    }

    @Test
    void failsWhenNoNodeCanGoOn() {
        try (Results results = Results.of(cluster.urls(), "t").from(1).open()) {
            assertThatThrownBy(results::next)
                    .hasMessageContaining("before 100")
                    .isInstanceOfSatisfying(
                            SuretyException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.GONE));
        }
    }
}
