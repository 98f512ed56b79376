package io.surety.cluster.net;

import io.surety.platform.Network;

/** One kind of request between nodes, and its reply. */
public record Method<Q, A>(String name, Network.Lane lane, Codec<Q> request, Codec<A> reply) {}
