package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.client.ClientOptions;
import io.surety.client.Results;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two clusters whose streams and tasks have the same names and ids. Addresses pass from the first to the second. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OtherClusterTest {
    private FakeCluster own;
    private FakeCluster other;
    private SuretyClient client;
    private StreamWriter writer;

    @BeforeEach
    void start() throws IOException {
        own = new FakeCluster(1 << 20);
        other = new FakeCluster(1 << 20);
        other.gateways.forEach(gateway -> gateway.clusterId = 0x7777);
        client = SuretyClient.connect(
                own.addresses().subList(0, 1), ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)));
        writer = client.writer("readings");
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        own.close();
        other.close();
    }

    private static Verdict send(StreamWriter writer, int home) {
        return writer.sendRow(Instant.EPOCH, home, 1).join().of(0);
    }

    @Test
    void aWriterPassesOverAnAddressThatAnotherClusterHasTaken() throws IOException {
        own.ingest.getFirst().passTo(other.ingest.getFirst());
        for (int home = 0; home < 30; home++) {
            send(writer, home);
        }
        send(client.writer("readings"), 30);
        assertThat(own.saved).hasSize(31);
        assertThat(other.saved).isEmpty();
        assertThat(writer.streamId()).isEqualTo(7);
    }

    @Test
    void aWriterFailsOnceItsClusterIsReplacedAndANewOneStartsAfresh() throws IOException {
        for (int node = 0; node < 3; node++) {
            own.ingest.get(node).passTo(other.ingest.get(node));
        }
        assertThatThrownBy(() -> send(writer, 1)).hasMessageContaining("cluster is gone");
        assertThat(other.saved).isEmpty();

        send(client.writer("readings"), 2);
        assertThatThrownBy(() -> send(writer, 3)).hasMessageContaining("cluster is gone");
        assertThat(other.saved).containsOnlyKeys(List.of(List.of(0L, 2L)));
    }

    @Test
    void anIdleWriterFollowsItsClusterToNewNodes() throws Exception {
        other.gateways.forEach(gateway -> gateway.clusterId = own.gateways.getFirst().clusterId);
        CompletableFuture<Void> askedANewNode = new CompletableFuture<>();
        other.gateways.forEach(gateway -> gateway.beforeRoute = () -> {
            askedANewNode.complete(null);
            return askedANewNode;
        });
        // The first old node has stopped serving, and so cannot name the new ones.
        own.gateways.getFirst().beforeRoute =
                () -> CompletableFuture.failedFuture(SuretyException.unavailable("removed"));
        CompletableFuture<Void> told = new CompletableFuture<>();
        for (FakeGateway gateway : own.gateways.subList(1, 3)) {
            gateway.nodes = other.addresses();
            gateway.beforeRoute = () ->
                    told.complete(null) ? told : CompletableFuture.failedFuture(SuretyException.unavailable("removed"));
        }
        askedANewNode.get();
        own.close();

        send(writer, 1);
        assertThat(other.saved).hasSize(1);
    }

    @Test
    void aSubscriberPassesOverAnotherClusterAndEndsWhenOnlyThatIsLeft() throws Exception {
        own.gateways.forEach(gateway -> gateway.newest = 100);
        try (Results results = Results.of(own.urls(), "t").open()) {
            assertThat(results.next().orElseThrow().windowEnd()).isEqualTo(100);

            own.gateways.get(2).newest = 101;
            own.http.get(1).passTo(other.http.get(1));
            own.http.get(0).passTo(other.http.get(0));
            assertThat(results.next().orElseThrow().windowEnd()).isEqualTo(101);

            own.http.get(2).passTo(other.http.get(2));
            assertThatThrownBy(results::next)
                    .isInstanceOfSatisfying(
                            SuretyException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND));
        }
        assertThat(other.gateways).allMatch(gateway -> gateway.resultsRead.get() == 0);
    }
}
