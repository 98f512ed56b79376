package io.surety.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.workload.ExampleStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The manifests of examples/, and their tasks one by one. */
public final class Examples {
    /** A file comes after any whose stream it reads. */
    private static final List<String> FILES =
            List.of("voltline.yaml", "home-reports.yaml", "plug-medians.yaml", "response-times.yaml", "debs-2014.yaml");

    private static final Pattern LONG_INTERVAL = Pattern.compile("'(\\d+)' (HOUR|MINUTE)");

    /** One task with the stream that it reads. */
    public record Example(String task, ExampleStream stream, JsonNode taskFields, JsonNode streamFields) {
        /** A manifest of the two alone, under a manual clock, with its windows {@link Examples#scaled}. */
        String manifest(int hourSeconds, int aheadSeconds) {
            ObjectNode manifest = YAMLMapper.shared().createObjectNode();
            ObjectNode streamCopy = (ObjectNode) streamFields.deepCopy();
            manifest.putObject("streams")
                    .set(stream.toString(), streamCopy.put("clock", "manual").put("ahead", aheadSeconds + "s"));
            String sql = scaled(taskFields.path("sql").asString(), hourSeconds);
            manifest.putObject("tasks").set(task, ((ObjectNode) taskFields.deepCopy()).put("sql", sql));
            return manifest.toString();
        }
    }

    private Examples() {}

    public static List<Example> all() {
        List<Example> examples = new ArrayList<>();
        ObjectNode streams = YAMLMapper.shared().createObjectNode();
        for (String file : FILES) {
            JsonNode manifest = YAMLMapper.shared().readTree(text(file));
            manifest.path("streams").forEachEntry(streams::set);
            manifest.path("tasks").forEachEntry((name, task) -> {
                ExampleStream stream = Arrays.stream(ExampleStream.values())
                        .filter(candidate -> task.path("sql").asString().contains("TABLE " + candidate + ","))
                        .findFirst()
                        .orElseThrow();
                examples.add(new Example(name, stream, task, streams.required(stream.toString())));
            });
        }
        return examples;
    }

    public static Example named(String task) {
        return all().stream()
                .filter(example -> example.task().equals(task))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no example has a task " + task + "; they have "
                        + String.join(", ", all().stream().map(Example::task).toList())));
    }

    /** With all minutes and hours scaled as the hour is. */
    public static String scaled(String sql, int hourSeconds) {
        return LONG_INTERVAL.matcher(sql).replaceAll(interval -> {
            long minutes =
                    Long.parseLong(interval.group(1)) * (interval.group(2).equals("HOUR") ? 60 : 1);
            return "'" + Math.ceilDiv(minutes * hourSeconds, 60) + "' SECOND(9)";
        });
    }

    public static String text(String file) {
        try (InputStream text = Examples.class.getResourceAsStream(file)) {
            return new String(Objects.requireNonNull(text, file).readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
