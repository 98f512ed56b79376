package io.surety.cli.http;

import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.api.RecordReport;
import io.surety.api.Redundancy;
import io.surety.client.ClusterApi;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;

/** The calls whose documents are the node's own records, which the client library does not know. */
public final class Documents {
    private Documents() {}

    /** The view of the first node that answers, whether or not it is serving. */
    public static ClusterStatus status(ClusterApi api) throws InterruptedException {
        return status(api, api.view());
    }

    public static ClusterStatus status(ClusterApi api, String view) {
        try {
            return Json.MAPPER.readValue(view, ClusterStatus.class);
        } catch (JacksonException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, api.urls() + " does not answer as a Surety node does");
        }
    }

    /** The record between two times in epoch seconds. */
    public static RecordReport record(ClusterApi api, long from, long until) throws InterruptedException {
        return Json.MAPPER.readValue(api.get("/v1/record?from=" + from + "&until=" + until), RecordReport.class);
    }

    public static void form(ClusterApi api, List<NodeAddress> nodes, boolean singleMachine, Redundancy redundancy)
            throws InterruptedException {
        String body = Json.MAPPER.writeValueAsString(Map.of(
                "nodes",
                nodes,
                "single_machine",
                singleMachine,
                "survive",
                redundancy.survive(),
                "computing",
                redundancy.computing()));
        api.at(api.urls().subList(0, 1)).post("/v1/cluster", "application/json", body);
    }
}
