package io.surety.query.manifest;

import java.util.List;
import java.util.Map;

/**
 * How the MQTT messages of some topics become a stream's rows. Columns are named as the stream declares them.
 *
 * @param topic a topic filter, in which a level may also be a column's name in braces
 * @param json by column, a JSON pointer to its value
 * @param csv the column of each field of a payload with no header; empty if payloads are JSON
 * @param set by column, its constant value
 * @param when JSON pointers to values without which a message is not a reading
 * @param arrivalTime whether the time column is the stream's clock when the message arrives
 */
public record TopicMapping(
        String topic,
        Map<String, String> json,
        List<String> csv,
        Map<String, String> set,
        List<String> when,
        boolean arrivalTime) {}
