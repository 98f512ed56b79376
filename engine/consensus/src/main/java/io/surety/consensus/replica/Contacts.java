package io.surety.consensus.replica;

import java.util.LinkedHashMap;
import java.util.Map;

/** When each node last sent an envelope, and which nodes must be sent one at this tick in place of {@link Rest resting} groups' beats. */
final class Contacts {
    static final class Contact {
        final String node;
        long heardAtMs;
        boolean expectsBeat;
        boolean expectsPulse;

        private Contact(String node) {
            this.node = node;
        }
    }

    private final Map<String, Contact> byNode = new LinkedHashMap<>();

    Contact of(String node) {
        return byNode.computeIfAbsent(node, Contact::new);
    }

    Iterable<Contact> all() {
        return byNode.values();
    }
}
