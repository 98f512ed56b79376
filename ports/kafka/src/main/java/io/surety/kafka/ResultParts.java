package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import tools.jackson.databind.json.JsonMapper;

/** Cuts a result into records that Kafka accepts. Each has the whole label. */
final class ResultParts {
    private static final Set<String> LISTS = Set.of("rows", "removed", "withheld");

    private final int maxBytes;
    private final StringBuilder shared = new StringBuilder();
    private final List<String> lists = new ArrayList<>();
    /** For each part, its elements of each list. */
    private final List<Map<String, StringJoiner>> parts = new ArrayList<>(List.of(new LinkedHashMap<>()));

    private int bytesInLast;

    private ResultParts(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** @param maxBytes of the rows in a part; a longer row has a part to itself */
    static List<String> of(String line, boolean whole, int maxBytes) {
        ResultParts result = new ResultParts(maxBytes);
        result.read(line);
        return result.write(whole);
    }

    static List<String> ofFailure(String task, long windowEnd, SuretyException failure) {
        String line = JsonMapper.shared()
                .createObjectNode()
                .put("task", task)
                .put("window_end", windowEnd)
                .put("error", failure.code().wireName())
                .put("detail", failure.detail())
                .toString();
        return of(line, false, 1);
    }

    private void read(String line) {
        JsonText.fieldsOf(line).forEach((name, value) -> {
            if (LISTS.contains(name)) {
                lists.add(name);
                JsonText.elementsOf(value).forEach(element -> add(name, element));
            } else {
                shared.append('"').append(name).append("\":").append(value).append(',');
            }
        });
    }

    private void add(String list, String element) {
        int bytes = element.getBytes(UTF_8).length + 1;
        if (bytesInLast > 0 && bytes > maxBytes - bytesInLast) {
            parts.add(new LinkedHashMap<>());
            bytesInLast = 0;
        }
        bytesInLast += bytes;
        parts.getLast().computeIfAbsent(list, _ -> new StringJoiner(",")).add(element);
    }

    private List<String> write(boolean whole) {
        List<String> records = new ArrayList<>();
        for (Map<String, StringJoiner> part : parts) {
            StringBuilder record = new StringBuilder("{").append(shared);
            record.append("\"whole\":" + whole + ",\"part\":" + (records.size() + 1) + ",\"parts\":" + parts.size());
            for (String list : lists) {
                record.append(",\"" + list + "\":[")
                        .append(part.getOrDefault(list, new StringJoiner("")))
                        .append(']');
            }
            records.add(record.append('}').toString());
        }
        return records;
    }
}
