package io.surety.sql;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;

/** Reads, checks and plans manifests. Thread-safe; slow when cold, so keep it off the node's loops. */
public final class ManifestCompiler {
    private ManifestCompiler() {}

    /**
     * Compiles YAML or JSON, whose tasks may also read the streams of {@code current}. Returns what the text declares.
     *
     * @throws SuretyException naming the place and the cause
     */
    public static Manifest compile(String text, Manifest current) {
        throw new UnsupportedOperationException();
    }

    /** The manifest as JSON that {@link #compile} reads back unchanged. */
    public static String render(Manifest manifest) {
        throw new UnsupportedOperationException();
    }

    /** The plan as lines of text for people. */
    public static List<String> explain(TaskDefinition task, StreamSchema schema) {
        throw new UnsupportedOperationException();
    }
}
