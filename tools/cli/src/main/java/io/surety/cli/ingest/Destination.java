package io.surety.cli.ingest;

import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.client.ClusterApi;
import io.surety.client.StreamWriter;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The stream that a load fills. */
public interface Destination {
    CompletableFuture<Verdicts> send(ReadingBatch batch);

    /** Waits until everything sent so far has its verdict. */
    void flush();

    ClockState moveClock(ClockMove move) throws InterruptedException;

    /** Seals as far as each task needs to make a result that holds this time, up to a limit. Returns those results' ends. */
    List<Long> closeWindows(long timeMs, long lastSlide, ClockMove.Progress load) throws InterruptedException;

    static Destination of(StreamWriter writer, ClusterApi api, String stream) {
        return new Destination() {
            @Override
            public CompletableFuture<Verdicts> send(ReadingBatch batch) {
                return writer.send(batch);
            }

            @Override
            public void flush() {
                writer.flush();
            }

            @Override
            public ClockState moveClock(ClockMove move) throws InterruptedException {
                ObjectNode body = Json.MAPPER.createObjectNode();
                if (move.nowMs() != null) {
                    body.put("now", BigDecimal.valueOf(move.nowMs(), 3));
                }
                if (move.seal() != null) {
                    body.put("seal", move.seal());
                }
                return Json.MAPPER.treeToValue(call(body, move.load()), ClockState.class);
            }

            @Override
            public List<Long> closeWindows(long timeMs, long lastSlide, ClockMove.Progress load)
                    throws InterruptedException {
                ObjectNode body = Json.MAPPER.createObjectNode().put("close", BigDecimal.valueOf(timeMs, 3));
                JsonNode reply = call(body.put("not_past", lastSlide), load);
                return Stream.concat(reply.path("window_ends").valueStream(), Stream.of(reply.path("window_end")))
                        .map(JsonNode::longValue)
                        .toList();
            }

            private JsonNode call(ObjectNode body, ClockMove.@Nullable Progress load) throws InterruptedException {
                if (load != null) {
                    body.set("load", Json.MAPPER.valueToTree(load));
                }
                return Json.MAPPER.readTree(
                        api.post("/v1/streams/" + stream + "/clock", "application/json", body.toString()));
            }
        };
    }
}
