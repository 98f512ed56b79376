package io.surety.server.http;

import io.surety.api.Subscription;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.server.request.Failures;
import java.util.Arrays;
import java.util.Map;

/** What an endpoint answers. */
sealed interface Reply {
    /** One document. */
    record Whole(int status, String mediaType, byte[] body) implements Reply {
        Whole(int status, byte[] json) {
            this(status, "application/json", json);
        }
    }

    /**
     * JSON lines, as they come.
     *
     * @param keptAlive whether a second with no line gets an empty one
     */
    record Lines(Subscription subscription, Map<String, String> headers, boolean keptAlive) implements Reply {
        Lines(Subscription subscription) {
            this(subscription, Map.of(), true);
        }
    }

    static Whole ok(Object value) {
        return new Whole(200, line(value));
    }

    static Whole error(SuretyException failure) {
        return new Whole(failure.code().httpStatus(), line(Failures.document(failure)));
    }

    static byte[] line(Object value) {
        byte[] json = Json.MAPPER.writeValueAsBytes(value);
        byte[] line = Arrays.copyOf(json, json.length + 1);
        line[json.length] = '\n';
        return line;
    }
}
