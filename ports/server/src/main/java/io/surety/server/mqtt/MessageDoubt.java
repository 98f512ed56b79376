package io.surety.server.mqtt;

import io.surety.api.MqttSessions.Guess;
import io.surety.query.Json;
import java.util.Locale;
import tools.jackson.databind.node.ObjectNode;

/** Why a message may have been counted wrongly. Only its sender can know, so it is kept. */
enum MessageDoubt {
    TAKEN_FOR_A_RESEND("it was not counted again, but may have been a new reading"),
    TAKEN_AS_NEW("it was taken as a new reading, but may have been a resend of one that had counted"),
    ONCE_FUTURE("it was taken as a new reading, but may have been a held-up copy of one that was refused as future");

    private final String detail;

    MessageDoubt(String detail) {
        this.detail = detail;
    }

    static MessageDoubt of(Guess guess) {
        return guess == Guess.RESEND ? TAKEN_FOR_A_RESEND : TAKEN_AS_NEW;
    }

    ObjectNode document() {
        return Json.MAPPER
                .createObjectNode()
                .put("doubt", name().toLowerCase(Locale.ROOT))
                .put("detail", detail);
    }
}
