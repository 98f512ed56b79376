package io.surety.sql.manifest;

import tools.jackson.core.StreamReadFeature;
import tools.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The one reader of users' YAML. Jackson's usual parser would give an alias's name in place of what it stands for. */
public final class Yaml {
    public static final YAMLMapper MAPPER = YAMLMapper.builder(new YAMLAnchorReplayingFactory())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private Yaml() {}
}
