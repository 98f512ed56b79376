package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Stands for a value that the record does not show. It is no number, and too long a text, so every column refuses it. */
final class Doubt {
    static final String TEXT = "in doubt: the record does not show this value. A schema's default may stand for it, or"
            + " its converter may have cast it. Send every field, with a type that fits. For another maker's converter, set "
            + Parsing.NULLS_SETTING + "=false, or " + Parsing.AVRO_NULLS_SETTING + "=true for Avro's";

    private Doubt() {}

    /** To follow a refusal's detail, which only quotes the start of a value. */
    static String remarkOn(RecordText text) {
        return new String(text.bytes(), UTF_8).contains(TEXT) ? "; a field is " + TEXT : "";
    }
}
