package io.surety.server.http;

import io.surety.api.Subscription;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.server.request.Failures;
import java.util.Arrays;

/** What an endpoint answers. */
sealed interface Reply {
    /** One document. */
    record Whole(int status, String mediaType, byte[] body) implements Reply {
        Whole(int status, byte[] json) {
            this(status, "application/json", json);
        }
    }

    /** JSON lines, as they come. */
    record Lines(Subscription subscription) implements Reply {}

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
