package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.TransactionContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The source's task, at a node that has one result. */
@Timeout(60)
class SourceTaskTest {
    private HttpServer node;
    private volatile String taskId = "a1";
    private volatile String start = "100";
    private Map<String, Object> committed;
    private TransactionContext transactions;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void anOffsetHoldsOnlyForTheTaskThatItCountsIn() throws InterruptedException {
        committed = new HashMap<>(firstRecord().sourceOffset());
        committed.put(SuretySourceTask.FROM, 100L);
        assertThat(firstRecord().value()).asString().contains("\"window_end\":100");

        taskId = "a2";
        assertThatThrownBy(this::firstRecord).hasMessageContaining("reset the connector's offset");

        committed = Map.of(SuretySourceTask.FROM, 100L);
        assertThat(firstRecord().sourceOffset().get(SuretySourceTask.TASK_ID)).isEqualTo("a2");
    }

    @Test
    void aStartBeforeTheFirstResultIsStoredThoughNoRecordIsCommitted() throws InterruptedException {
        List<String> calls = new ArrayList<>();
        transactions = (TransactionContext) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TransactionContext.class},
                (_, method, _) -> calls.add(method.getName()));
        start = "\"first\"";
        SourceRecord aborted = firstRecord();
        assertThat(aborted.value()).as("no tombstone, which a filter may drop").isNotNull();
        committed = new HashMap<>(aborted.sourceOffset());
        assertThat(committed).containsEntry(SuretySourceTask.FROM, Long.MIN_VALUE);
        assertThat(firstRecord().value()).asString().contains("\"window_end\":100");
        assertThat(calls).containsExactly("abortTransaction", "commitTransaction");
    }

    private SourceRecord firstRecord() throws InterruptedException {
        SuretySourceTask task = new SuretySourceTask();
        task.initialize(new StoredOffset(List.of(), committed, transactions));
        task.start(Map.of(
                "surety.urls", "http://127.0.0.1:" + node.getAddress().getPort(), "surety.task", "t", "topic", "out"));
        try {
            while (true) {
                List<SourceRecord> records = task.poll();
                if (records != null) {
                    return records.getFirst();
                }
            }
        } finally {
            task.stop();
        }
    }

    private void serve(HttpExchange exchange) throws IOException {
        String query = exchange.getRequestURI().getQuery();
        boolean found = !query.contains("task_id=") || query.contains("task_id=" + taskId);
        String body = found
                ? "{\"task_id\":\"" + taskId + "\",\"from\":" + start
                        + "}\n{\"task\":\"t\",\"window_end\":100,\"rows\":[]}\n"
                : "{\"error\":\"not_found\",\"detail\":\"the task t was deleted\"}\n";
        try (exchange) {
            exchange.sendResponseHeaders(found ? 200 : 404, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
