package io.surety.bench.shard;

import io.surety.client.ClusterApi;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A stream's clock, as one node tells it. */
record StreamClock(long nowMs, boolean wall) {
    static StreamClock read(ClusterApi api, String stream) throws InterruptedException {
        JsonNode reply = JsonMapper.shared().readTree(api.get("/v1/streams/" + stream + "/clock"));
        return new StreamClock(
                Math.round(reply.required("now").asDouble() * 1000),
                reply.required("clock").asString().equals("wall"));
    }
}
