package io.surety.kafka;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What an offset says of a topic by row, where no result that will be retained can.
 *
 * @param last the topic's last record, which can always be repeated
 */
record TopicKeys(List<String> keys, Layout.@Nullable Item last) {
    static final String NONE = "";

    static TopicKeys unpack(String packed) {
        return packed.equals(NONE)
                ? new TopicKeys(List.of(), null)
                : JsonMapper.shared()
                        .readValue(
                                new InflaterInputStream(new ByteArrayInputStream(
                                        Base64.getDecoder().decode(packed))),
                                TopicKeys.class);
    }

    String pack() {
        if (keys.isEmpty()) {
            return NONE;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        JsonMapper.shared()
                .writeValue(
                        new DeflaterOutputStream(bytes),
                        new TopicKeys(keys.stream().sorted().toList(), last));
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }
}
