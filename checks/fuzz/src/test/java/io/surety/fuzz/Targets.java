package io.surety.fuzz;

import java.util.function.Supplier;

/** Every target, with the number of inputs that it gets in the ordinary tests. */
enum Targets {
    TEXT(10_000, TextTarget::rows),
    NUMBERS_AND_TIMES(20_000, TextTarget::fields),
    MAPPED_ARRAYS(5_000, ArrayTarget::create),
    PROTOCOL(20_000, ProtocolTarget::create),
    MANIFESTS(400, ManifestTarget::create),
    RECEIVERS(500, ReceiversTarget::create),
    HTTP(500, PortTarget::http),
    MQTT(500, PortTarget::mqtt),
    BINARY(500, PortTarget::binary),
    POSTGRES(20_000, PostgresTarget::new),
    PEER_MESSAGES(20_000, PeerTarget::decoders),
    PEER_PORT(2_000, PeerTarget::node),
    FILES(2_000, FileTarget::create),
    BACKUP_INDEX(20_000, BackupTarget::create),
    BACKUP_STEPS(1_000, StepTarget::create),
    FILE_CONTENTS(20_000, ContentTarget::create),
    FEED_VALUES(10_000, FeedTarget::create),
    SESSIONS(10_000, SessionsTarget::create),
    SNAPSHOTS(2_000, RestartTarget::ofThisVersion),
    RELEASED_SNAPSHOTS(500, RestartTarget::ofLastRelease);

    final int inputs;

    @SuppressWarnings("ImmutableEnumChecker") // They are references to static methods.
    private final Supplier<Target> factory;

    Targets(int inputs, Supplier<Target> factory) {
        this.inputs = inputs;
        this.factory = factory;
    }

    Target create() {
        return factory.get();
    }
}
