package io.surety.sql.manifest;

import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.TokenBuffer;
import tools.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The one reader of users' YAML. Jackson's usual parser would give an alias's name in place of what it stands for. */
public final class Yaml {
    public static final YAMLMapper MAPPER = YAMLMapper.builder(new YAMLAnchorReplayingFactory())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private Yaml() {}

    /** Its numbers are texts, since a tree of numbers keeps no trace of a trailing zero or an exponent. */
    static JsonNode readAsWritten(String text) {
        try (JsonParser parser = MAPPER.createParser(text);
                TokenBuffer tokens = TokenBuffer.forGeneration()) {
            while (parser.nextToken() != null) {
                if (parser.currentToken().isNumeric()) {
                    tokens.writeString(parser.getString());
                } else {
                    tokens.copyCurrentEvent(parser);
                }
            }
            return MAPPER.readTree(tokens);
        }
    }
}
