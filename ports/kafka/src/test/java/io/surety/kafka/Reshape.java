package io.surety.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.apache.kafka.connect.transforms.Transformation;

/** A transform that is not Connect's own, so that the sink cannot go by its settings. */
public final class Reshape extends ReplaceField.Value<SinkRecord> {
    /** Returns the directory, which then serves in a worker's plugin.path. */
    static Path installIn(Path plugins) throws IOException {
        Path root = plugins.resolve("reshape");
        try (InputStream code = Reshape.class.getResourceAsStream("Reshape.class")) {
            Files.copy(
                    code,
                    Files.createDirectories(root.resolve("io/surety/kafka")).resolve("Reshape.class"));
        }
        Files.writeString(
                Files.createDirectories(root.resolve("META-INF/services")).resolve(Transformation.class.getName()),
                Reshape.class.getName());
        return plugins;
    }
}
