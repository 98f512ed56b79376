package io.surety.server.mqtt;

import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.query.Json;
import io.surety.server.request.Failures;
import io.surety.server.request.Summary;
import tools.jackson.databind.node.ObjectNode;

/**
 * Why all or part of a message was refused.
 *
 * @param stream empty if the message was meant for none
 * @param document for the rejection topic, and to be kept with the message
 */
record Refusal(String stream, MqttReasonCodes.PubAck code, String reason, ObjectNode document) {
    static Refusal of(String stream, Verdicts verdicts) {
        Summary summary = Summary.of(verdicts, Delivery.MAX_ROWS);
        Summary.Rejection first = summary.rejections().getFirst();
        MqttReasonCodes.PubAck code = switch (verdicts.of(first.first() - 1)) {
            case INVALID -> MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID;
            case OVER_RATE -> MqttReasonCodes.PubAck.QUOTA_EXCEEDED;
            default -> MqttReasonCodes.PubAck.IMPLEMENTATION_SPECIFIC_ERROR;
        };
        String reason = first.reason() + ": row " + first.first() + ": " + first.detail() + " (" + summary.refused()
                + " of " + verdicts.rows() + " rows refused)";
        return new Refusal(stream, code, reason, Json.MAPPER.valueToTree(summary));
    }

    static Refusal of(String stream, SuretyException failure) {
        MqttReasonCodes.PubAck code = switch (failure.code()) {
            case NOT_FOUND -> MqttReasonCodes.PubAck.TOPIC_NAME_INVALID;
            case FORBIDDEN, UNAUTHORIZED -> MqttReasonCodes.PubAck.NOT_AUTHORIZED;
            case BAD_REQUEST, TOO_LARGE -> MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID;
            default -> MqttReasonCodes.PubAck.IMPLEMENTATION_SPECIFIC_ERROR;
        };
        return new Refusal(
                stream, code, failure.code().wireName() + ": " + failure.detail(), Failures.document(failure));
    }

    /** Whether no stream wants the message, as with a device's status. */
    boolean stray() {
        return stream.isEmpty();
    }

    boolean forbidden() {
        return code == MqttReasonCodes.PubAck.NOT_AUTHORIZED;
    }
}
