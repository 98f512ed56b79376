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
 * @param document for the rejection topic
 * @param misaddressed whether the message may be sound, and could be saved once its topic or token is put right
 */
record Refusal(MqttReasonCodes.PubAck code, String reason, ObjectNode document, boolean misaddressed) {
    private static final int MAX_REJECTIONS = 100;

    static Refusal of(Verdicts verdicts) {
        Summary summary = Summary.of(verdicts, MAX_REJECTIONS);
        Summary.Rejection first = summary.rejections().getFirst();
        MqttReasonCodes.PubAck code = switch (verdicts.of(first.first() - 1)) {
            case INVALID -> MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID;
            case OVER_RATE -> MqttReasonCodes.PubAck.QUOTA_EXCEEDED;
            default -> MqttReasonCodes.PubAck.IMPLEMENTATION_SPECIFIC_ERROR;
        };
        String reason = first.reason() + ": row " + first.first() + ": " + first.detail() + " (" + summary.refused()
                + " of " + verdicts.rows() + " rows refused)";
        return new Refusal(code, reason, Json.MAPPER.valueToTree(summary), false);
    }

    static Refusal of(SuretyException failure) {
        MqttReasonCodes.PubAck code = switch (failure.code()) {
            case NOT_FOUND -> MqttReasonCodes.PubAck.TOPIC_NAME_INVALID;
            case FORBIDDEN -> MqttReasonCodes.PubAck.NOT_AUTHORIZED;
            case BAD_REQUEST, TOO_LARGE -> MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID;
            default -> MqttReasonCodes.PubAck.IMPLEMENTATION_SPECIFIC_ERROR;
        };
        return new Refusal(
                code,
                failure.code().wireName() + ": " + failure.detail(),
                Failures.document(failure),
                code != MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID);
    }
}
